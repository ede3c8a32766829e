package simdb

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"cellmend/internal/command"
	"cellmend/internal/disk"
	"cellmend/internal/engine"
	"cellmend/internal/engine/enginetest"
	"cellmend/internal/sched"
)

func TestTheEngineKeepsItsContract(t *testing.T) {
	t.Parallel()
	enginetest.Run(t, func(t *testing.T, s *sched.Real, dir string, gate engine.Gate) enginetest.Replica {
		var db *DB
		var err error
		if stopped := s.Enter(func() { db, err = Open(s, disk.NewOS(s), dir, gate, Options{}) }); stopped != nil || err != nil {
			t.Fatal(stopped, err)
		}
		return enginetest.Replica{
			Engine: db, Addr: dir, Close: s.Stop,
			Write: func(_ context.Context, word string) error {
				var reply command.Reply
				if err := s.Enter(func() { reply = db.Do(set(word, "")) }); err != nil || reply.Outcome != command.Done {
					return errors.Join(err, fmt.Errorf("the reply is %+v", reply))
				}
				return nil
			},
			Has: func(_ context.Context, word string) (has bool, err error) {
				err = s.Enter(func() { _, has = db.LocalGet(word) })
				return has, err
			},
		}
	})
}
