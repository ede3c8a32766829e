package plan

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"cellmend/api"
	"cellmend/internal/command"
	"cellmend/internal/config"
	"cellmend/internal/password"
	"cellmend/internal/pki"
)

const (
	sampleTimeout = 10 * time.Second
	sampleWorkers = 64
)

// KeySampler returns some of the keys that a replica holds. It is called without the turn, for many replicas at once.
type KeySampler func(*api.Member) ([]string, error)

// portSampler asks replicas at their database ports.
func portSampler(ctx context.Context, cfg *config.Config, creds *pki.Credentials) KeySampler {
	return func(m *api.Member) ([]string, error) {
		secret, err := cfg.Password()
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
		defer cancel()
		conn, err := (&tls.Dialer{Config: creds.HostTLS(m.GetHost())}).DialContext(ctx, "tcp", m.GetDbAddr())
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		return command.SampleKeys(conn, &password.Prover{Password: secret})
	}
}

// keySample is what one shard's replicas showed.
type keySample struct {
	// number is the shard's, and tags are those of its keys that are placed by a hash.
	number int
	tags   [][]byte
	// silent is why none of its replicas answered.
	silent error
}

// checkKeyShards refuses the operator's count of the shards that own keys, if nothing stored
// confirms it and the keys themselves say otherwise. A wrong count would hide keys for good.
func (a *applier) checkKeyShards(plan *Plan, state State) error {
	stored := slices.ContainsFunc(state.Specs, func(s *api.Spec) bool { return s.GetSlots() > 0 }) ||
		slices.ContainsFunc(state.Records, func(r *api.Record) bool { return r.GetOrigin().GetSlots() > 0 })
	if a.Told.KeyShards == 0 || stored {
		return nil
	}
	members := map[string][]*api.Member{}
	for _, r := range state.Replicas {
		if a.cfg.Kind(r.GetEngine()).OwnsKeys {
			members[r.GetShard()] = append(members[r.GetShard()], r.GetMember())
		}
	}
	samples := make([]keySample, len(plan.Shards))
	a.sched.Outside(func() {
		var sampling errgroup.Group
		sampling.SetLimit(sampleWorkers)
		for i, s := range plan.Shards {
			sampling.Go(func() error { samples[i] = a.sampleShard(s.Spec.GetShard(), members[s.Spec.GetShard()]); return nil })
		}
		_ = sampling.Wait() // each sample has its own error
	})
	return judgeKeyShards(samples, a.Told.KeyShards)
}

// sampleShard takes the largest sample, since a replica may be new or behind.
func (a *applier) sampleShard(name string, members []*api.Member) keySample {
	sample := keySample{number: config.ShardNumber(name)}
	var most []string
	var failures []error
	for _, m := range members {
		if keys, err := a.Sampler(m); err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", m.GetId(), err))
		} else if len(keys) > len(most) {
			most = keys
		}
	}
	if len(failures) == len(members) {
		sample.silent = errors.Join(failures...)
	}
	for _, key := range most {
		if tag, named := command.Tag([]byte(key)); !named {
			sample.tags = append(sample.tags, tag)
		}
	}
	return sample
}

// judgeKeyShards accepts a count under which clients would find as many of the keys as under any other.
func judgeKeyShards(samples []keySample, told int) error {
	found := func(slots int) (count int) {
		for _, s := range samples {
			for _, tag := range s.tags {
				if s.number <= slots && command.SlotOf(tag, slots) == s.number-1 {
					count++
				}
			}
		}
		return count
	}
	best, most, tied := told, found(told), false
	for slots := 1; slots <= len(samples); slots++ {
		if count := found(slots); count > most {
			best, most = slots, count
		} else if count == most && slots != told {
			tied = true
		}
	}
	if best != told {
		return fmt.Errorf("--key-shards: the keys that the shards hold are divided among %d shards, and %d would hide some of them. "+
			"Nothing was changed: give --key-shards %[1]d", best, told)
	}
	if i := slices.IndexFunc(samples, func(s keySample) bool { return s.silent != nil }); tied && i >= 0 {
		return fmt.Errorf("--key-shards can't be checked against the keys, since no replica of %s shows its own. "+
			"Nothing was changed: start one, and try again: %w", ShardName(samples[i].number), samples[i].silent)
	}
	return nil
}
