package host

import (
	"log/slog"

	"github.com/cespare/xxhash/v2"

	"cellmend/api"
	"cellmend/internal/disk"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
)

// keptOrders is the host's copy of the holds and specs, which outlasts the stores. An agent signs it, and
// the host never reads it. Each write replaces the copy that its agent has read, so a late one can't undo a later.
type keptOrders struct {
	fs      disk.FS
	path    string
	log     *slog.Logger
	writing *sched.Limiter
	// signed is nil and digest 0 if there is no copy.
	signed *api.Signed
	digest uint64
}

func newKeptOrders(opts Options) *keptOrders {
	return &keptOrders{fs: opts.FS, path: opts.Layout.ordersFile(), log: opts.Log, writing: sched.NewLimiter(opts.Sched, 1)}
}

// load reads the copy. Without one the host still serves, and agents ask the others and give it a new one.
func (k *keptOrders) load() {
	value, err := disk.ReadWhole(k.fs, k.path)
	signed := new(api.Signed)
	if err == nil {
		err = signed.UnmarshalVT(value)
	}
	if err != nil {
		k.log.Warn("ignoring this host's copy of the holds and specs", "error", err)
	} else if len(value) > 0 {
		k.signed, k.digest = signed, xxhash.Sum64(value)
	}
}

// replace reports whether the copy was the known one, and is now the next.
func (k *keptOrders) replace(known uint64, next *api.Signed) (bool, error) {
	if !k.writing.Acquire(busyTimeout) {
		return false, api.Refuse(api.Code_CODE_BUSY, "an earlier copy is still being written")
	}
	defer k.writing.Release()
	if k.digest != known {
		return false, nil
	}
	value, err := next.MarshalVT()
	if err == nil {
		err = disk.WriteWhole(k.fs, k.path, value)
	}
	if err != nil {
		return false, api.Refuse(api.Code_CODE_UNAVAILABLE, "the copy can't be stored: %v", err)
	}
	k.signed, k.digest = next, xxhash.Sum64(value)
	return true, nil
}

// serveOrders lets any agent or operator read the copy, and the agents of the host's own cell replace it.
func (h *Host) serveOrders(from transport.Peer, request *api.OrdersRequest) (*api.KeptOrders, error) {
	if err := h.checkFleet(request.GetFleet()); err != nil {
		return nil, err
	}
	answer := new(api.KeptOrders)
	if request.GetNext() != nil {
		err := h.checkCell(from)
		if from.Role != transport.RoleAgent {
			err = api.Refuse(api.Code_CODE_DENIED, "only an agent gives a host orders to keep")
		}
		if err == nil {
			answer.Taken, err = h.orders.replace(request.GetKnown(), request.GetNext())
		}
		if err != nil {
			return nil, err
		}
	}
	if answer.Digest = h.orders.digest; !answer.GetTaken() && answer.GetDigest() != request.GetKnown() {
		answer.Orders = h.orders.signed
	}
	return answer, nil
}
