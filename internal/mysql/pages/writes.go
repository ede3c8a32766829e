package pages

import (
	"maps"
	"slices"
	"strings"
	"time"

	"cellmend/internal/mysql/binlog"
)

// restsAfter is how long a table must have had no write before its pages are read again.
const restsAfter = 2 * time.Second

// BeforeWrite must be called before a follower's server is given rows of a table. If that has rested, it reads the table's pages in the ledger.
// A server that changes an old page gives it a new position, after which no check could find it.
func (k *Keeper) BeforeWrite(table binlog.Table) error {
	k.writing.Lock()
	now := time.Now()
	rested := now.Sub(k.written[table]) > restsAfter
	if k.written[table] = now; now.Sub(k.tidied) > time.Minute {
		k.tidied = now
		maps.DeleteFunc(k.written, func(_ binlog.Table, last time.Time) bool { return now.Sub(last) > restsAfter })
	}
	if k.writing.Unlock(); !rested {
		return nil
	}
	for _, name := range k.filesOf(table) {
		for pages := range slices.Chunk(k.pagesOf(name), readAtOnce) {
			if err := k.sweepPages(name, pages); err != nil {
				return err
			}
		}
	}
	return nil
}

// filesOf returns those that may hold a table. A partition's has a longer name, and the server writes any odd character with an @.
func (k *Keeper) filesOf(table binlog.Table) (names []string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	stem := table.Schema + "/" + table.Name
	if _, found := k.passed[stem+".ibd"]; found {
		return []string{stem + ".ibd"}
	}
	odd := strings.Trim(strings.ToLower(table.Schema+table.Name), "abcdefghijklmnopqrstuvwxyz0123456789_") != ""
	for name := range k.passed {
		if strings.HasPrefix(name, stem+"#") || odd && strings.Contains(name, "@") || !strings.Contains(name, "/") && strings.HasSuffix(name, ".ibd") {
			names = append(names, name)
		}
	}
	return names
}
