package table

// index is in parts that grow and shrink one at a time, so that no write waits
// for more than a small share of it to be rebuilt. A hash's top bits choose the part.
type index [1 << partBits]part

const (
	tagBits  = 64 - refBits
	partBits = 32 - tagBits
	// indexBytes is what a key takes in a part that is half full.
	indexBytes = 2 * slotBytes
	slotBytes  = 8
)

func (x *index) part(hash uint32) *part { return &x[hash>>tagBits] }

// slot is zero, or else a tag and a ref. The tag is the rest of the key's hash,
// so a part is rebuilt without reading a key.
type slot uint64

func tagOf(hash uint32) uint32 { return hash & (1<<tagBits - 1) }

func newSlot(hash uint32, at ref) slot { return slot(tagOf(hash))<<refBits | slot(at) }

func (s slot) tag() uint32 { return uint32(s >> refBits) }

func (s slot) ref() ref { return ref(s & (1<<refBits - 1)) }

// part is a hash table with linear probing, which always has an empty slot if it has any.
type part struct {
	slots  []slot
	used   int
	memory region
}

// home is where the search for a tag begins. It rises with the tag, which lets a
// rebuild write in order, and a scan go on after one.
func (p *part) home(tag uint32) int { return int(uint64(tag) * uint64(len(p.slots)) >> tagBits) }

func (p *part) next(i int) int {
	if i++; i == len(p.slots) {
		return 0
	}
	return i
}

// makeRoom keeps the part at most three quarters full, with one more key.
func (p *part) makeRoom() {
	if 4*(p.used+1) > 3*len(p.slots) {
		p.rebuild(p.fittingBytes())
	}
}

// fittingBytes is the size at which the part would be two fifths full.
func (p *part) fittingBytes() int { return roundUp((p.used*5/2 + 4) * slotBytes) }

func (p *part) rebuild(size int) {
	old := *p
	p.memory = region{}
	p.memory.resize(size)
	p.slots = slotsIn(p.memory)
	// A read of a fresh page maps the kernel's page of zeros, and the write after it would fault again.
	clear(p.slots)
	for _, s := range old.slots {
		if s != 0 {
			i := p.home(s.tag())
			for p.slots[i] != 0 {
				i = p.next(i)
			}
			p.slots[i] = s
		}
	}
	old.memory.release()
}

func (p *part) replace(old, with slot) {
	i := p.home(old.tag())
	for p.slots[i] != old {
		i = p.next(i)
	}
	p.slots[i] = with
}

// remove empties a slot, and moves back those after it that a search would no longer reach.
func (p *part) remove(hole int) {
	for i := p.next(hole); p.slots[i] != 0; i = p.next(i) {
		if p.distance(p.home(p.slots[i].tag()), i) >= p.distance(hole, i) {
			p.slots[hole], hole = p.slots[i], i
		}
	}
	p.slots[hole] = 0
	if p.used--; 4*p.used < len(p.slots) && 4*p.fittingBytes() <= 3*len(p.memory.bytes) {
		p.rebuild(p.fittingBytes())
	}
}

func (p *part) distance(from, to int) int {
	if to < from {
		to += len(p.slots)
	}
	return to - from
}
