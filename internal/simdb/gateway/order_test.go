package gateway

import (
	"errors"
	"testing"

	"cellmend/client"
)

func TestAResentReadIsNotGivenAValueThatARefusedIncrementContradicts(t *testing.T) {
	key := []byte("a")
	for first, stands := range map[string]bool{"5": false, "word": true} {
		calls := []client.Call{
			{Op: client.Get, Key: key, Sends: 2},
			{Op: client.IncrBy, Key: key, Sends: 2, Err: client.ErrRefused},
			{Op: client.Get, Key: key, Sends: 2},
			{Op: client.Set, Key: key, Sends: 2},
		}
		overwritten(calls).mend([]client.Call{{Op: client.Get, Key: key, Found: true, Result: first}}, calls)
		if last := calls[2]; calls[0].Result != first || stands != (last.Err == nil && last.Result == first) || !stands && !errors.Is(last.Err, client.ErrRefused) {
			t.Errorf("after a first read of %q, the reads gave %q and %q, %v", first, calls[0].Result, last.Result, last.Err)
		}
	}
}
