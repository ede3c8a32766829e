package catchup

import (
	"cmp"
	"errors"
	"time"

	"cellmend/api"
	"cellmend/internal/guard/promise"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

const outlineTries = 5

// backupReseed is a reseed that takes nothing from a peer but the log after the archive's end. It implements engine.Reseed.
type backupReseed struct {
	*Catchup
	allowed  func() error
	progress *api.CopyProgress
	// The primary was last asked at reminded to keep its log after keep.
	keep     uint64
	reminded time.Time
}

// reseedFromBackup reports whether the engine has taken its data from a backup. Such data ends earlier than a copy
// would, so it is only for a replica that has no log, and that counts for nothing until it has caught up.
func (c *Catchup) reseedFromBackup(r *reseed, allowed func() error) bool {
	keeper := c.DB.Features.BackupKeeper
	if keeper == nil || r.proven || r.from != (shard.Position{}) {
		return false
	}
	c.fromBackup = &backupReseed{Catchup: c, allowed: allowed}
	defer func() { c.fromBackup = nil }()
	end, finish, err := keeper.FromBackup(c.fromBackup)
	if finish != nil {
		err = c.putInPlace(end, finish, allowed)
	}
	c.Report("the reseed from a backup", err)
	return finish != nil && err == nil
}

func (b *backupReseed) askPrimary(request func(*api.Identity) transport.Message, answer transport.Message) error {
	primary, peers := shard.Primary(b.Promise.Record()), b.Receiver.Peers
	if primary == nil {
		return errors.New("the shard has no primary")
	}
	return peers.Call(primary, transport.Prompt, request(b.IdentityOf(primary)), answer, peers.BeginCall(0).Timeout)
}

func (b *backupReseed) Outline() (*api.Outline, error) {
	outline := new(api.Outline)
	question := func(to *api.Identity) transport.Message { return &api.OutlineRequest{Target: to} }
	err := b.askPrimary(question, outline)
	// One lost answer must not throw hours of recovery away.
	for try := 1; try < outlineTries && errors.Is(err, transport.ErrSilent) && b.allowed() == nil; try++ {
		err = b.askPrimary(question, outline)
	}
	if b.keep == 0 {
		b.keep = outline.GetArchived()
	}
	return outline, err
}

func (b *backupReseed) GoesOn(progress *api.CopyProgress) bool {
	if b.progress = progress; b.Sched.Now().Sub(b.reminded) >= b.Timing.Heartbeat() {
		b.reminded = b.Sched.Now()
		keep := func(to *api.Identity) transport.Message { return &api.KeepLogRequest{Target: to, After: b.keep} }
		_ = b.askPrimary(keep, new(api.Empty)) // it keeps some log anyway
	}
	return b.allowed() == nil
}

// Install is step 3 of a restore. The new log is of the open term, so the replica's position rises as it does in any sync.
func (c *Catchup) Install(gr promise.Grant, request *api.InstallRequest) error {
	end := shard.Position{Term: gr.Token.GetTerm(), Index: request.GetPrepared().GetIndex()}
	allowed := func() error { return cmp.Or(c.Promise.Check(gr), promise.BeforeCommit(c.Promise.Current())) }
	return c.putInPlace(end, func() error { return c.DB.Features.BackupKeeper.Install(end.Term, request) }, allowed)
}
