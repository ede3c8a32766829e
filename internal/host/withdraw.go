package host

import (
	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// withdraw takes back a placement that an apply made for a shard that it then did not create. Such a
// shard has no record to retire a replica with. Nor has this fleet one for a replica of another.
func (h *Host) withdraw(from transport.Peer, request *api.WithdrawRequest) (*api.Empty, error) {
	a, err := h.begin(&api.Change{Target: request.GetTarget()})
	if api.Refused(err, api.Code_CODE_NOT_FOUND) {
		return &api.Empty{}, nil // as a repeat finds it
	}
	if err != nil {
		return nil, err
	}
	defer a.busy.Release()
	return &api.Empty{}, a.dismiss(from, func() error {
		held, err := a.promise(a.seat, request.GetTarget())
		switch {
		case err != nil:
			return err
		case shard.OtherFleet(shard.FleetID(held.GetRecord()), request.GetOriginId()):
			return a.forbidName("it was a replica of another fleet")
		case held.GetToken().GetTerm() > 0:
			return api.Refuse(api.Code_CODE_FORBIDDEN_CHANGE, "%s has had a part in term %s", a.id, shard.FormatTerm(held.GetToken().GetTerm()))
		}
		return nil
	})
}
