package promise

import (
	"cellmend/api"
	"cellmend/internal/shard"
)

// Grant is the authority that a piece of work began under.
type Grant struct {
	Token  *api.Token
	BootID uint64
}

// Grant returns the authority of work that begins now.
func (k *Keeper) Grant() Grant { return Grant{k.Token(), k.BootID()} }

// Check refuses to let work go on once a higher token, a new run or a newer
// record has overtaken it. Work calls it after every yield that precedes a change.
func (k *Keeper) Check(gr Grant) error {
	switch {
	case shard.CompareTokens(gr.Token, k.Token()) != 0:
		return api.Refuse(api.Code_CODE_STALE_TOKEN, "token %s was overtaken by %s",
			shard.FormatToken(gr.Token), shard.FormatToken(k.Token()))
	case gr.BootID != k.BootID():
		return api.Refuse(api.Code_CODE_WRONG_BOOT, "boot %x has ended", gr.BootID)
	case k.Record().GetTerm() > gr.Token.GetTerm():
		return behindRecord(gr.Token, k.Record())
	}
	return nil
}

func behindRecord(token *api.Token, record *api.Record) error {
	return api.Refuse(api.Code_CODE_STALE_TOKEN, "token %s is behind the record of term %s",
		shard.FormatToken(token), shard.FormatTerm(record.GetTerm()))
}

// Admit is rule 1. It returns the promise that accepting a change would make, and changes nothing.
func (k *Keeper) Admit(change *api.Change) (*api.Promise, error) {
	next, err := shard.Admit(k.current, change)
	if err != nil {
		return nil, err
	}
	if next.GetRecord().GetTerm() > change.GetToken().GetTerm() {
		return nil, behindRecord(change.GetToken(), next.GetRecord())
	}
	return next, nil
}

// BeforeCommit permits a step of a term change that is still open.
func BeforeCommit(promise *api.Promise) error {
	token := promise.GetToken()
	if token.GetSeq() != 0 {
		return api.Refuse(api.Code_CODE_FORBIDDEN_CHANGE, "only the holder of the shard's lock may fence or copy")
	}
	if promise.GetRecord().GetTerm() >= token.GetTerm() {
		return api.Refuse(api.Code_CODE_FORBIDDEN_CHANGE, "term %s has been committed", shard.FormatTerm(token.GetTerm()))
	}
	return nil
}

// AwaitHost waits while the host decides whether to kill this run, since it may have read the promise before the
// latest token was stored. A host that begins later finds that token, and refuses any lower one.
func (k *Keeper) AwaitHost() error {
	for start := k.Sched.Now(); k.copies.Host.Flagged(k.copies.PromiseDir); k.Sched.Sleep(k.Timing.Heartbeat() / 10) {
		if k.Sched.Now().Sub(start) > k.Timing.Change() {
			return api.Refuse(api.Code_CODE_BUSY, "its host is about to stop it")
		}
	}
	return nil
}
