package sessionstate

// words is a Bloom filter of the words in a session's requests, from which a survey learns whether it may have called a function.
// A session that has sent very many different ones seems to have said everything.
type words [64]uint64

const hashStart, hashFactor = 2166136261, 16777619 // of FNV-1a

// take notes each word of a text that is in lower case.
func (w *words) take(text []byte) {
	hash := uint32(hashStart)
	for _, c := range text {
		if inWord(c) {
			hash = (hash ^ uint32(c)) * hashFactor
		} else if hash != hashStart {
			w.set(hash)
			hash = hashStart
		}
	}
	if hash != hashStart {
		w.set(hash)
	}
}

func (w *words) set(hash uint32) {
	w[hash>>6%64] |= 1 << (hash % 64)
	w[hash>>22%64] |= 1 << (hash >> 16 % 64)
}

// mayHave reports whether each word of a name may have been said. That is so of a name with none.
func (w *words) mayHave(name string) bool {
	var wanted words
	wanted.take(appendLower(nil, []byte(name)))
	for i, bits := range wanted {
		if w[i]&bits != bits {
			return false
		}
	}
	return true
}
