package mysql

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"cellmend/internal/mysql/home"
	"cellmend/internal/mysql/redo"
)

// workOfEveryKind has the server write nearly every kind of record that its redo log has.
func (p *pair) workOfEveryKind() {
	for i, format := range []string{"row_format = dynamic", "row_format = redundant", "key_block_size = 4"} {
		p.primary.write(fmt.Sprintf(`create database k%[1]d; use k%[1]d;
			create table a (id bigint primary key auto_increment, n int, v varchar(600), b longtext,
				g point not null srid 0, key (n), key (v(150))) %s;
			insert into a with recursive n (i) as (select 1 union all select i + 1 from n where i < 700)
				select i * 7919 %% 10007, i, repeat(hex(random_bytes(20)), 10), null, point(i, i %% 7) from n;
			update a set n = null where id %% 5 = 0; update a set b = repeat(hex(random_bytes(1000)), 40) where id %% 100 = 0;
			alter table a add w int default 3 after id; alter table a add x int; alter table a drop x;
			update a set w = id, v = reverse(v) where id %% 2 = 0; insert into a (id, g) values (1 << 40, point(0, 0));
			alter table a add spatial key (g); update a set g = point(id, id);
			begin; delete from a where id < 5000; rollback; delete from a where id %% 8 > 0`, i, format))
	}
	p.settle()
}

func TestTheRedoLogNamesThePagesThatAreWritten(t *testing.T) {
	p := newPair(t)
	n, data := p.follower, p.follower.home.Path(home.CurrentData)
	openLog := func() *redo.Log {
		n.checkpoint()
		log, err := redo.Open(data)
		must(t, err)
		t.Cleanup(log.Close)
		return log
	}
	from := openLog().Checkpoint
	p.workOfEveryKind()
	log, last := openLog(), map[[2]uint32]redo.Record{}
	progress, err := log.Scan(from, log.Checkpoint, func(r redo.Record) { last[[2]uint32{r.Space, r.Page}] = r })
	if must(t, err); progress.Gap || len(last) < 300 {
		t.Fatalf("it got to %+v of %d, with %d pages", progress, log.Checkpoint, len(last))
	}
	if must(t, n.verdict()); len(n.currentRun().marks.Gaps()) > 0 {
		t.Error("the guard has missed a part of the log")
	}
	p.unlink()
	n.halt()
	var unnamed int
	for _, pattern := range []string{"*/*.ibd", "mysql.ibd", "undo_00?"} {
		paths, _ := filepath.Glob(filepath.Join(data, pattern))
		for _, path := range paths {
			content, err := os.ReadFile(path)
			must(t, err)
			for page := range slices.Chunk(content, pageBytes(content)) {
				id, at := [2]uint32{binary.BigEndian.Uint32(page[34:]), binary.BigEndian.Uint32(page[4:])}, binary.BigEndian.Uint64(page[16:])
				switch record, named := last[id]; {
				case record.Effect == redo.Changed && at <= record.At:
					t.Errorf("%s has page %v from %d, and the log has %+v", path, id, at, record)
				case !named && at > from && at <= log.Checkpoint:
					unnamed++
				}
			}
		}
	}
	// A page also gets a new position when the server has only locked it, as it does with the neighbours of one that splits.
	if unnamed > len(last)/10 {
		t.Errorf("%d pages were written that the log does not name, beside %d that it does", unnamed, len(last))
	}
}

func pageBytes(file []byte) int {
	if compressed := file[57] >> 1 & 15; compressed != 0 {
		return 512 << compressed
	}
	return 16 << 10
}
