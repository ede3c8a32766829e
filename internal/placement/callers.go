package placement

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/disk"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
)

// File is the name, in a replica's directory, of the slot in which its host keeps its Registration.
const File = "placement"

// Read returns the registration in a placement file, or nil if there is no file.
func Read(fsys disk.FS, path string) (*api.Registration, error) {
	value, err := disk.ReadSlot(fsys, path)
	if value == nil {
		return nil, err
	}
	replica := new(api.Registration)
	if err := replica.UnmarshalVT(value); err != nil {
		return nil, fmt.Errorf("%s: %w", path, disk.ErrCorrupt)
	}
	return replica, nil
}

// Own is a replica's own placement. The zero value is that of a replica which has none.
type Own struct {
	Notary transport.Notary
	// Path is the placement file, on FS. It is read each time, since its host may be given a new signature.
	FS   disk.FS
	Path string
}

// signed may yield.
func (o Own) signed() *api.Signed {
	if o.FS == nil {
		return nil
	}
	replica, _ := Read(o.FS, o.Path) // without it the replica is refused, and says so
	return replica.GetPlacement()
}

// Callers is a replica's knowledge of which hosts may call it.
type Callers struct {
	signer Signer
	self   *api.Identity
	// checked is the word of its own placement, for the time before it has a record.
	checked bool
	// shown has the placements that callers have shown since this run began. Each has a signature, which bounds them.
	shown []*api.ReplicaPlacement
	// peers take part in the term change that fenced the replica in fencedTerm.
	peers      []*api.Member
	fencedTerm uint64
}

// NewCallers may yield.
func NewCallers(self *api.Identity, own Own) *Callers {
	placed := new(api.ReplicaPlacement)
	_ = placed.UnmarshalVT(own.signed().GetBody()) // it comes from this replica's own disk, and only makes it stricter
	return &Callers{signer: Signer{own.Notary, self.GetFleet()}, self: self, checked: placed.GetHostsChecked()}
}

// NoteFence takes an agent's word for the replicas of a term change, which may be any that have ever had the data.
func (c *Callers) NoteFence(term uint64, peers []*api.Member) { c.fencedTerm, c.peers = term, peers }

// Admit refuses a host that has no replica of the shard. If the request names its sender, the host must have that replica.
func (c *Callers) Admit(record *api.Record, host string, sender *api.Member) error {
	id := sender.GetId()
	current := func(p *api.ReplicaPlacement) bool {
		return is(p.GetReplica().GetMember(), host, id) && !spent(p, record)
	}
	switch {
	case !record.GetHostsChecked() && !c.checked:
	case sender != nil && sender.GetHost() != host:
		return api.Refuse(api.Code_CODE_DENIED, "%s can't speak for a replica on %.80q", host, sender.GetHost())
	case names(record.GetCohort(), host, id), host == c.self.GetHost() && id == anyReplica:
	case c.fencedTerm > record.GetTerm() && names(c.peers, host, id):
	case slices.ContainsFunc(c.shown, current):
	case id == anyReplica:
		return api.Refuse(api.Code_CODE_DENIED, "shard %s has no replica on %s", c.self.GetShard(), host)
	default:
		return api.Refuse(api.Code_CODE_DENIED, "shard %s has no replica %.80q on %s", c.self.GetShard(), id, host)
	}
	return nil
}

// Show takes a placement from the host that it names.
func (c *Callers) Show(record *api.Record, host string, signed *api.Signed) error {
	if c.signer.Notary == nil {
		return api.Refuse(api.Code_CODE_DENIED, "this replica can check no placement")
	}
	placed, err := c.signer.Open(signed)
	switch replica := placed.GetReplica(); {
	case err != nil:
	case replica.GetShard() != c.self.GetShard() || replica.GetMember().GetHost() != host:
		err = errors.New("the placement is another's")
	case spent(placed, record):
		err = errors.New("the shard no longer has a place for it")
	}
	if err != nil {
		return api.Refuse(api.Code_CODE_DENIED, "shard %s has no replica on %s: %v", c.self.GetShard(), host, err)
	}
	needless := func(p *api.ReplicaPlacement) bool { return spent(p, record) || p.EqualVT(placed) }
	c.shown = append(slices.DeleteFunc(c.shown, needless), placed)
	return nil
}

// Showing returns a network on which a replica that is refused by another shows its placement, and asks again.
func Showing(s sched.Scheduler, net transport.Network, own Own) transport.Network {
	return showing{s, net, own}
}

type showing struct {
	s   sched.Scheduler
	net transport.Network
	own Own
}

// Call implements transport.Network.
func (n showing) Call(to transport.Endpoint, request, answer transport.Message, timeout time.Duration) error {
	deadline := n.s.Now().Add(timeout)
	err := n.net.Call(to, request, answer, timeout)
	if err == nil || !api.Refused(err, api.Code_CODE_DENIED) {
		return err
	}
	signed := n.own.signed()
	if signed == nil {
		return err
	}
	again := func(request, answer transport.Message) error {
		if left := deadline.Sub(n.s.Now()); left > 0 {
			return n.net.Call(to, request, answer, left)
		}
		return transport.ErrSilent
	}
	if err := again(&api.ShowPlacementRequest{Placement: signed}, new(api.Empty)); err != nil {
		return err
	}
	return again(request, answer)
}
