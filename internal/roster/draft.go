package roster

import (
	"context"
	"errors"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/pki"
)

// maxReplaced bounds the digests of earlier files that a publication keeps.
const maxReplaced = 256

// Draft is an operator's file, ready to be published.
type Draft struct {
	Signed *api.Signed
	Config *config.Config
	// Added and Dropped name the parts by which it differs from what the agents have.
	Added, Dropped []string

	keeper *Keeper
	creds  *pki.Credentials
}

// NewDraft signs an operator's file and revocation list, after asking the agents what it replaces.
func NewDraft(ctx context.Context, path, operator string) (*Draft, error) {
	k, err := Open(Options{Path: path, Name: operator})
	if err != nil {
		return nil, err
	}
	link, err := k.Link("")
	if err != nil {
		return nil, err
	}
	defer link.Close()
	answers := link.Refresh(ctx, true)
	if len(answers) == 0 {
		return nil, errors.New("no agent has said what this would replace, so nothing was published: see `cellmend status`, and upgrade any agent of an older release")
	}
	now := k.State()
	earlier := Published(now.Roster)
	p := &api.Publication{
		Fleet: now.Config.Fleet, Revision: max(earlier.GetRevision()+1, uint64(time.Now().UnixMilli())), Text: k.local.text, Replaces: earlier.GetReplaces(),
	}
	// A machine that lacks the latest list must not take a revocation back.
	if p.Revoked, err = pki.NewestLists(k.files, earlier.GetRevoked()); err != nil {
		return nil, err
	}
	for _, h := range now.Roster.GetHosts() {
		if h.GetRetired() {
			p.Retired = append(p.Retired, h.GetName())
		}
	}
	// A file that is still on some machine goes to the end, so that it is the last to be forgotten.
	replace := func(digests ...string) {
		p.Replaces = append(slices.DeleteFunc(p.Replaces, func(d string) bool { return slices.Contains(digests, d) }), digests...)
		p.Replaces = p.Replaces[max(0, len(p.GetReplaces())-maxReplaced):]
	}
	var known []string
	for _, answer := range answers {
		replace(answer.GetFiles()...)
		known = append(known, answer.GetParts()...)
	}
	replace(k.local.config.Digest())
	d := &Draft{Config: k.local.config.WithHosts(now.Roster.GetHosts()), keeper: k, creds: link.creds}
	// A host may have joined or been retired since an agent answered, and that is not this file's doing.
	known = slices.DeleteFunc(known, func(name string) bool { return Find(now.Roster, name) != nil })
	parts := slices.DeleteFunc(d.Config.Parts(), func(name string) bool { return Find(now.Roster, name) != nil })
	// A new agent that runs already knows of the new parts, which the others have yet to hear of.
	shared := slices.DeleteFunc(slices.Clone(parts), func(name string) bool {
		return slices.ContainsFunc(answers, func(a *api.RosterAnswer) bool { return !slices.Contains(a.GetParts(), name) })
	})
	d.Added, d.Dropped = without(parts, shared), without(known, parts)
	d.Signed, err = link.creds.Sign(p)
	return d, err
}

func without(names, others []string) []string {
	left := slices.DeleteFunc(append([]string{}, names...), func(name string) bool { return slices.Contains(others, name) })
	slices.Sort(left)
	return slices.Compact(left)
}

// Remember keeps the publication for the operator's later commands.
func (d *Draft) Remember() {
	_ = d.keeper.Learn(&api.Roster{Publication: d.Signed}, d.creds) // a command that lacks it asks the agents
}
