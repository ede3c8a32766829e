package store

import "iter"

// pageBytes of routes leave room in one answer, which may have 16 MiB.
const pageBytes = 12 << 20

// Page lists the shards whose names follow after, as far as their routes fit in one answer. It sets more if it leaves some out.
func Page(fleet iter.Seq[Shard], after string, more *bool) iter.Seq[Shard] {
	return func(yield func(Shard) bool) {
		size := 0
		for s := range fleet {
			if s.Name <= after {
				continue
			}
			if *more = size >= pageBytes; *more || !yield(s) {
				return
			}
			size += s.Route().SizeVT()
		}
	}
}
