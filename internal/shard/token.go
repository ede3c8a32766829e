package shard

import (
	"cmp"
	"fmt"

	"cellmend/api"
)

// CompareTokens orders by term, then seq. Nil is below every token.
func CompareTokens(a, b *api.Token) int {
	return cmp.Or(cmp.Compare(a.GetTerm(), b.GetTerm()), cmp.Compare(a.GetSeq(), b.GetSeq()))
}

// FormatToken writes a token as "(term, seq)".
func FormatToken(t *api.Token) string {
	return fmt.Sprintf("(%s, %d)", FormatTerm(t.GetTerm()), t.GetSeq())
}

// CheckIdentity refuses a message that is meant for another replica.
func CheckIdentity(own, target *api.Identity) error {
	if !own.EqualVT(target) {
		return api.Refuse(api.Code_CODE_WRONG_IDENTITY, "this is %s, not %s", formatIdentity(own), formatIdentity(target))
	}
	return nil
}

func formatIdentity(id *api.Identity) string {
	return fmt.Sprintf("%s of shard %s in fleet %s on %s", id.GetReplica(), id.GetShard(), id.GetFleet(), id.GetHost())
}

// Admit is rule 1, for a replica and for its host: it refuses a change that the
// promise so far rules out, and otherwise returns the promise to make durable.
func Admit(promise *api.Promise, change *api.Change) (*api.Promise, error) {
	if err := CheckIdentity(promise.GetIdentity(), change.GetTarget()); err != nil {
		return nil, err
	}
	held, token := promise.GetToken(), change.GetToken()
	if token.GetHolder() == "" || token.GetTerm() == 0 && token.GetSeq() == 0 {
		return nil, api.Refuse(api.Code_CODE_INVALID, "the change carries no token")
	}
	if r := change.GetRecord(); r != nil && r.GetShard() != promise.GetIdentity().GetShard() {
		return nil, api.Refuse(api.Code_CODE_INVALID, "the record is of shard %s", r.GetShard())
	}
	if Unrelated(promise.GetRecord(), change.GetRecord()) {
		return nil, api.Refuse(api.Code_CODE_WRONG_IDENTITY, "this is %s", Stranger)
	}
	if order := CompareTokens(token, held); order < 0 || order == 0 && token.GetHolder() != held.GetHolder() {
		return nil, api.Refuse(api.Code_CODE_STALE_TOKEN, "token %s of %s is stale: %s of %s has been accepted",
			FormatToken(token), token.GetHolder(), FormatToken(held), held.GetHolder())
	}
	if change.GetBootId() != promise.GetBootId() {
		return nil, api.Refuse(api.Code_CODE_WRONG_BOOT, "the token is for boot %x, and this is boot %x", change.GetBootId(), promise.GetBootId())
	}
	if token.GetSeq() > 0 && token.GetTerm() > held.GetTerm() && change.GetRecord().GetTerm() != token.GetTerm() {
		return nil, api.Refuse(api.Code_CODE_FORBIDDEN_CHANGE, "a cell-tier token can raise the term to %s only with that term's record", FormatTerm(token.GetTerm()))
	}
	return &api.Promise{
		Identity: promise.GetIdentity(),
		Token:    token,
		Record:   Newer(promise.GetRecord(), change.GetRecord()),
		BootId:   promise.GetBootId(),
	}, nil
}
