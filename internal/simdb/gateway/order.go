package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"cellmend/client"
)

// contested holds the keys that a batch reads and later writes.
//
// A primary runs calls in order, but a read that is sent again after a failover
// may find the later write applied. Such a read is given instead what the batch's
// previous call on its key left or saw. That is linearizable, since the whole
// batch had arrived by then. So no write waits for a read, and a batch takes two
// round trips at most.
type contested map[string]*keyState

type keyState struct {
	// lastWrite is an index in the batch.
	lastWrite int
	met       bool
	// known says that found and value are what the calls so far left.
	known, found bool
	value        string
}

// overwritten finds a batch's contested keys.
func overwritten(calls []client.Call) contested {
	first := slices.IndexFunc(calls, func(c client.Call) bool { return c.Op == client.Get })
	if first < 0 || !slices.ContainsFunc(calls[first:], func(c client.Call) bool { return c.Op != client.Get }) {
		return nil
	}
	keys, lastWrite := contested{}, map[string]int{}
	for i := len(calls) - 1; i >= first; i-- {
		switch at, written := lastWrite[string(calls[i].Key)]; {
		case calls[i].Op != client.Get && !written:
			lastWrite[string(calls[i].Key)] = i
		case calls[i].Op == client.Get && written && keys[string(calls[i].Key)] == nil:
			keys[string(calls[i].Key)] = &keyState{lastWrite: at}
		}
	}
	return keys
}

// firstReads returns a read of each key whose first call is one, to run before the batch.
func (keys contested) firstReads(calls []client.Call) (reads []client.Call) {
	for i := range calls {
		if k := keys[string(calls[i].Key)]; k != nil && !k.met {
			if k.met = true; calls[i].Op == client.Get {
				reads = append(reads, client.Call{Op: client.Get, Key: calls[i].Key})
			}
		}
	}
	return reads
}

// stopAtNoRoom keeps the batch from running past a read whose value there was no room
// for, since a later write would destroy that value. The port then repeats the rest.
func (keys contested) stopAtNoRoom(firstReads, calls []client.Call) {
	i := slices.IndexFunc(firstReads, lacksRoom)
	if i < 0 {
		return
	}
	from := slices.IndexFunc(calls, func(c client.Call) bool { return bytes.Equal(c.Key, firstReads[i].Key) })
	for j := from; j < len(calls); j++ {
		calls[j].Err = errNoRoom
	}
}

func lacksRoom(c client.Call) bool { return errors.Is(c.Err, errNoRoom) }

// mend replaces the answers of the reads that may have seen a later write, or whose values were not kept.
func (keys contested) mend(firstReads, calls []client.Call) {
	if len(keys) == 0 || !slices.ContainsFunc(calls, unusableRead) {
		return
	}
	for i := range firstReads {
		keys[string(firstReads[i].Key)].follow(&firstReads[i])
	}
	for i := range calls {
		call := &calls[i]
		switch k := keys[string(call.Key)]; {
		case k == nil || i >= k.lastWrite:
		case !unusableRead(*call):
			k.follow(call)
		case k.known:
			call.Found, call.Result, call.Err = k.found, k.value, nil
		default:
			call.Err = fmt.Errorf("%w: an earlier command on this key failed, so its value here is not known", client.ErrRefused)
		}
	}
}

func unusableRead(c client.Call) bool {
	return c.Op == client.Get && (c.Sends > 1 && c.Err == nil || c.Sends > 0 && lacksRoom(c))
}

func (k *keyState) follow(call *client.Call) {
	if call.Err != nil {
		// An increment that is refused though the known value is a number may have found another client's write.
		_, notNumber := strconv.ParseInt(k.value, 10, 64)
		contradicts := call.Op == client.IncrBy && call.Sends > 0 && (!k.found || notNumber == nil)
		k.known = k.known && !contradicts && !errors.Is(call.Err, client.ErrUnknown)
		return
	}
	k.known, k.found, k.value = true, true, ""
	switch call.Op {
	case client.Get:
		k.found, k.value = call.Found, call.Result
	case client.Set:
		k.value = string(call.Value)
	case client.IncrBy:
		k.value = strconv.FormatInt(call.Int, 10)
	case client.Del:
		k.found = false
	}
}
