package mysql

import (
	"context"
	"testing"

	"cellmend/internal/engine"
	"cellmend/internal/engine/enginetest"
	"cellmend/internal/sched"
)

func TestTheEngineKeepsTheContract(t *testing.T) {
	parallel(t)
	enginetest.Run(t, func(t *testing.T, turns *sched.Real, dir string, gate engine.Gate) enginetest.Replica {
		o := open(t, turns, dir, gate)
		return enginetest.Replica{
			Engine: o.Engine, Addr: o.addr, Close: o.shut,
			Write: func(ctx context.Context, word string) error {
				return o.admin.Do(ctx, "create database if not exists w"+word)
			},
			Has: func(ctx context.Context, word string) (bool, error) {
				found, err := o.admin.Ask(ctx, "show databases like 'w"+word+"'")
				return found != "", err
			},
		}
	})
}
