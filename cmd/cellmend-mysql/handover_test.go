package main

import (
	"errors"
	"os"
	"testing"

	"cellmend/api"
	"cellmend/cmd/internal/placed"
	"cellmend/internal/mysql/home"
	"cellmend/internal/mysql/txlog"
	"cellmend/internal/shard"
)

func TestALogThatHasGoneBackIsNotReleased(t *testing.T) {
	const owner = "fleet/s0001"
	dir, end := home.In(t.TempDir()), shard.Position{Term: 2, Index: 1}
	must(t, os.MkdirAll(dir.Path(home.Current), 0o700))
	log, err := txlog.Create(dir.Path(home.CurrentLog), txlog.Options{Owner: owner}, txlog.History{})
	must(t, err)
	must(t, errors.Join(log.Append(txlog.Entry{Position: end}.AppendTo(nil)), log.Sync()))
	log.Close()
	for name, c := range map[string]struct {
		placed.Replica
		refused bool
	}{
		"level with its witness":  {placed.Replica{Proven: true, Reached: end, Record: &api.Record{Term: 2}}, false},
		"with no witness":         {placed.Replica{Proven: true, Record: &api.Record{Term: 2}}, false},
		"unproven since a reboot": {placed.Replica{Record: &api.Record{Term: 2}}, true},
		"behind its witness":      {placed.Replica{Proven: true, Reached: shard.Position{Term: 2, Index: 2}}, true},
		"of an earlier term":      {placed.Replica{Proven: true, Record: &api.Record{Term: 3}}, true},
		"found out by its guard":  {placed.Replica{Proven: true, Reached: end, LostData: true}, true},
	} {
		if err := (move{Replica: c.Replica, home: dir}).checkNothingIsLost(owner); (err != nil) != c.refused {
			t.Errorf("the check of a log %s ended with %v", name, err)
		}
	}
}
