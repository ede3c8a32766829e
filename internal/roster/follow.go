package roster

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/pki"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
	"cellmend/internal/transport/mtls"
)

const (
	// longestWait is how long an agent holds a request while nothing changes, and answerTimeout how much longer its answer may take.
	longestWait, answerTimeout = 5 * time.Second, 2 * time.Second
	// After a failure the next request waits, for twice as long each time.
	firstPause, lastPause = 100 * time.Millisecond, 2 * time.Second
	// commandPatience is how long a command waits for news before it goes on with what it has.
	commandPatience = time.Second
)

// Link is a holder's way to the agents.
type Link struct {
	keeper *Keeper
	creds  *pki.Credentials
	dialer *mtls.Dialer
	// Heard, if set, is told how each request of Follow has ended.
	Heard func(*api.RosterAnswer, error)
}

// Link returns one that calls from an address, which may be empty.
func (k *Keeper) Link(source string) (*Link, error) {
	creds, err := pki.Load(k.local.config.Certs, k.local.config.Fleet, k.Name)
	if err != nil {
		return nil, err
	}
	return &Link{keeper: k, creds: creds, dialer: mtls.NewDialer(creds, mtls.Options{Source: source})}, nil
}

// Close ends its connections.
func (l *Link) Close() { l.dialer.Close() }

// ask learns an agent's roster once that differs from the one that was seen.
func (l *Link) ask(ctx context.Context, agent *api.Agent, seen string, wait time.Duration) (*api.RosterAnswer, error) {
	k, answer := l.keeper, new(api.RosterAnswer)
	request := &api.RosterRequest{Fleet: k.Config().Fleet, Seen: seen, WaitMs: uint32(wait.Milliseconds()), Report: k.report(l.creds)}
	if err := l.dialer.CallContext(ctx, transport.Endpoint{Name: agent.GetName(), Addr: agent.GetAddr()}, request, answer, wait+answerTimeout); err != nil {
		return nil, err
	}
	_ = k.Learn(answer.GetRoster(), l.creds) // the next report has the failure
	return answer, nil
}

// Follow keeps up with one agent at a time until ctx ends, and begins with those of a cell.
func (l *Link) Follow(ctx context.Context, cell string) {
	l.follow(ctx, func() []*api.Agent {
		agents := l.keeper.Config().Agents()
		rand.Shuffle(len(agents), func(i, j int) { agents[i], agents[j] = agents[j], agents[i] })
		far := func(a *api.Agent) bool { return a.GetCell() != cell }
		near := slices.DeleteFunc(slices.Clone(agents), far)
		return append(near, slices.DeleteFunc(agents, func(a *api.Agent) bool { return !far(a) })...)
	})
}

// FollowAll is Follow for an agent, which keeps up with all the others at once.
func (l *Link) FollowAll(ctx context.Context, cfg *config.Config) {
	var following sync.WaitGroup
	for _, agent := range cfg.Agents() {
		if agent.GetName() != l.keeper.Name {
			following.Go(func() { l.follow(ctx, func() []*api.Agent { return []*api.Agent{agent} }) })
		}
	}
	following.Wait()
}

func (l *Link) follow(ctx context.Context, agents func() []*api.Agent) {
	for pause := firstPause; sched.Rest(ctx, rand.N(pause)); pause = min(2*pause, lastPause) {
		for _, agent := range agents() {
			for seen := l.keeper.State().digest; ; pause = firstPause {
				answer, err := l.ask(ctx, agent, seen, longestWait)
				if l.Heard != nil && ctx.Err() == nil {
					l.Heard(answer, err)
				}
				if err != nil {
					break
				}
				// An agent that knows less than this part may be cut off from the others.
				if seen = answer.GetDigest(); seen != l.keeper.State().digest && answer.GetRoster() == nil {
					break
				}
			}
		}
	}
}

// Refresh learns from the first agent to answer, or with all set, from each that answers in time. It returns their answers.
func (l *Link) Refresh(ctx context.Context, all bool) (answers []*api.RosterAnswer) {
	patience := commandPatience
	if all {
		patience = answerTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var (
		asking sync.WaitGroup
		mu     sync.Mutex
	)
	now := l.keeper.State()
	for _, agent := range now.Config.Agents() {
		asking.Go(func() {
			answer, err := l.ask(ctx, agent, now.digest, 0)
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers = append(answers, answer)
			}
			// An agent that does not know the request is of a release in which nothing can be learned.
			if !all && (err == nil || api.Refused(err, api.Code_CODE_INVALID)) {
				cancel()
			}
		})
	}
	asking.Wait()
	return answers
}

// Load returns the state for a command, with what the agents know now, or else what they last told it.
func Load(ctx context.Context, path, name string) (*State, error) {
	k, err := Open(Options{Path: path, Name: name})
	if err != nil {
		return nil, err
	}
	// The command itself reports a certificate that can't be used.
	if link, err := k.Link(""); err == nil {
		defer link.Close()
		link.Refresh(ctx, false)
	}
	return k.State(), nil
}

// RunFollowing runs a part other than an agent, and follows the agents meanwhile. The part is in a cell, at an address.
func (k *Keeper) RunFollowing(ctx context.Context, cell, addr string, heard func(*api.RosterAnswer, error), part Part) error {
	link, err := k.Link(addr)
	if err != nil {
		return err
	}
	defer link.Close()
	link.Heard = heard
	var following sync.WaitGroup
	defer following.Wait()
	life, end := context.WithCancel(ctx)
	defer end()
	following.Go(func() { link.Follow(life, cell) })
	return k.Run(ctx, part)
}
