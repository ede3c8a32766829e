package table

import (
	"encoding/binary"
	"testing"
)

// BenchmarkLoad fills a table with 1 GiB in 20 million keys, as the loading of a snapshot does.
func BenchmarkLoad(b *testing.B) {
	const total = 20_000_000
	var keys [WarmKeys][]byte
	value := make([]byte, 46)
	for b.Loop() {
		table := New()
		for table.Len() < total {
			for i := range keys {
				keys[i] = binary.LittleEndian.AppendUint64(keys[i][:0], uint64(table.Len()+i))
			}
			table.Warm(keys[:])
			for _, key := range keys {
				table.Set(key, value)
			}
		}
		table.Release()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*total), "ns/key")
}
