package shard

import (
	"slices"

	"cellmend/api"
)

// VouchedCause is the cause in a record that `cellmend vouch` has committed.
const VouchedCause = "vouched"

// Vouched lists runs whose disks, on an operator's word, have all that they had synced (docs/protocol.md, rule 5).
type Vouched []*api.Boot

// vouchable reports whether nothing speaks against an answer but that it is unproven.
func vouchable(s *api.Status) bool { return StandingOf(s) == Unproven && !s.GetWentBack() }

// Raise returns the standing of an answer, given the one that it has without the operator's word.
func (v Vouched) Raise(own Standing, s *api.Status) Standing {
	named := func(b *api.Boot) bool {
		return b.GetReplica() == s.GetIdentity().GetReplica() && b.GetBootId() == s.GetBootId()
	}
	if vouchable(s) && slices.ContainsFunc(v, named) {
		return Proven
	}
	return own
}

// ToVouch returns the runs that an operator would have to vouch for, so that the answers cover a record.
// It returns nil if they do as they are, or would not even then.
func ToVouch(r *api.Record, answers map[string]*api.Status) Vouched {
	if r == nil || Vouched(nil).cover(r, answers) {
		return nil
	}
	return runsThatCover(r, answers, vouchable)
}

func (v Vouched) cover(r *api.Record, answers map[string]*api.Status) bool {
	return Covered(r, func(id string) Standing { return v.Raise(StandingAmong(r, answers, id), answers[id]) })
}

// runsThatCover returns the members' runs that pass a test, if the answers would cover a record on a word for those.
func runsThatCover(r *api.Record, answers map[string]*api.Status, passes func(*api.Status) bool) (v Vouched) {
	for _, m := range r.GetCohort() {
		if a := answers[m.GetId()]; passes(a) {
			v = append(v, &api.Boot{Replica: m.GetId(), BootId: a.GetBootId()})
		}
	}
	if !v.cover(r, answers) {
		return nil
	}
	return v
}

// ToVouchIn is ToVouch for an inspection. Answers that cover the record may still need a word if they can't rule out a later one.
func ToVouchIn(shown *api.Inspection) Vouched {
	r, answers := shown.GetRecord(), answersIn(shown)
	if !RuleOutLaterTerms(r, func(id string) Standing { return StandingOf(answers[id]) }) {
		return runsThatCover(r, answers, vouchable)
	}
	return ToVouch(r, answers)
}

// ToVouchAfterPrecaution is ToVouchIn for a record that is older than a precaution. The word is then needed for the disks
// of the global store's members, even if no replica needs it. It names the runs that cover the record, proven or not.
func ToVouchAfterPrecaution(shown *api.Inspection) Vouched {
	if needed := ToVouchIn(shown); needed != nil {
		return needed
	}
	return runsThatCover(shown.GetRecord(), answersIn(shown), func(s *api.Status) bool { return vouchable(s) || StandingOf(s) == Proven })
}

func answersIn(shown *api.Inspection) map[string]*api.Status {
	answers := map[string]*api.Status{}
	for _, s := range Answering(shown.GetReplicas()) {
		answers[s.GetMember().GetId()] = s.GetStatus()
	}
	return answers
}

// Replicas names the runs' replicas.
func (v Vouched) Replicas() (ids []string) {
	for _, b := range v {
		ids = append(ids, b.GetReplica())
	}
	return ids
}
