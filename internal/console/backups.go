package console

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/timing"
	"cellmend/internal/transport"
)

// backupAPI serves the commands backup, restore and upgrade.
type backupAPI struct{ *Console }

func (c backupAPI) register(mux *transport.Mux) {
	transport.Handle(mux, c.relayBackup, transport.RoleOperator)
	transport.Handle(mux, c.relayRestoreStep, transport.RoleOperator)
	transport.Handle(mux, c.restore, transport.RoleOperator)
	transport.Handle(mux, c.upgrade, transport.RoleOperator)
}

// relayed is an operator's request that an agent only passes on to a replica.
type relayed interface {
	GetAsker() *api.Asker
	GetShard() string
	GetReplica() *api.Member
}

// relay passes a request on. A command asks many times while it waits, so only one that names its asker is put in the history.
func relay[A transport.Message](c *Console, from transport.Peer, r relayed, name string, ask transport.Message, answer A) (A, error) {
	call := func(string) (A, *api.Repair, error) {
		err := c.Net.Call(transport.Replica(r.GetReplica()), ask, answer, timing.Default().Change())
		if errors.Is(err, transport.ErrSilent) {
			err = api.Refuse(api.Code_CODE_BUSY, "%v", err)
		}
		return answer, nil, err
	}
	if r.GetAsker() == nil {
		_, _, err := call("")
		return answer, err
	}
	return carryOut(c, from, order{r.GetAsker(), &api.Repair{Fault: name, Shard: r.GetShard(), Replica: r.GetReplica().GetId()}}, call)
}

func (c backupAPI) relayBackup(from transport.Peer, r *api.RelayBackupRequest) (*api.BackupReport, error) {
	request := cmp.Or(r.GetRequest(), new(api.BackupRequest))
	request.Target = shard.Identity(c.Config.Fleet, r.GetShard(), r.GetReplica())
	return relay(c.Console, from, r, "backup", request, new(api.BackupReport))
}

func (c backupAPI) relayRestoreStep(from transport.Peer, r *api.RelayRestoreStepRequest) (*api.Preparation, error) {
	request := cmp.Or(r.GetRequest(), new(api.RestoreStepRequest))
	request.Target = shard.Identity(c.Config.Fleet, r.GetShard(), r.GetReplica())
	request.Declaration = c.Directory.Spec(r.GetShard()).GetDeclaration()
	said, err := relay(c.Console, from, r, "restore-"+api.Word(request.GetStep()), request, new(api.Preparation))
	if said != nil {
		said.Lineage = nil // it has secrets, and only the agent that makes the restore needs it
	}
	return said, err
}

func (c backupAPI) restore(from transport.Peer, request *api.RestoreRequest) (*api.Repair, error) {
	entry := &api.Repair{Fault: shard.RestoreCause, Shard: request.GetShard(), Detail: "to " + request.GetPoint().Words()}
	return c.changeTerm(from, order{request.GetAsker(), entry}, func(by string) (*api.Repair, error) {
		return c.Agent.RestoreShard(request, by)
	})
}

func (c backupAPI) upgrade(from transport.Peer, request *api.UpgradeRequest) (*api.Repair, error) {
	entry := &api.Repair{Fault: shard.UpgradeCause, Shard: request.GetShard(), Detail: fmt.Sprint("to ", request.GetVersion())}
	return c.changeTerm(from, order{request.GetAsker(), entry}, func(by string) (*api.Repair, error) {
		return c.Agent.UpgradeShard(request, by)
	})
}

// countBackups adds what a shard's replicas say of their backups to its group's line.
func (s *shardView) countBackups(line *api.GroupLine, nowMs int64) {
	says := func(test func(*api.Backups) bool) bool {
		return slices.ContainsFunc(s.replicas, func(r replicaView) bool { return test(r.backups) })
	}
	if !says(func(b *api.Backups) bool { return b != nil }) {
		return
	}
	line.Backups = cmp.Or(line.GetBackups(), new(api.GroupBackups))
	sum := line.GetBackups()
	list := func(names *[]string, applies bool) {
		if applies {
			*names = append(*names, s.name)
		}
	}
	_, primary := s.newest()
	var own *api.Backups
	if r := s.replica(primary); r != nil && r.backups.Scheduled() {
		own = r.backups
		sum.Shards++
	}
	if good := own.GetLastGoodUnixMs(); good != 0 {
		sum.OldestGoodUnixMs = min(good, cmp.Or(sum.GetOldestGoodUnixMs(), good))
	}
	list(&sum.Overdue, own.Overdue(nowMs))
	list(&sum.Failing, own.GetFailure() != "")
	list(&sum.KeepOldData, says((*api.Backups).GetKeepsOldData))
	list(&sum.Prepared, says((*api.Backups).GetPrepared))
}
