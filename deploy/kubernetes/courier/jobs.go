package courier

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/deploy/kubernetes/complaint"
	"cellmend/deploy/kubernetes/parcel"
	"cellmend/internal/console/upkeep"
	"cellmend/internal/sched"
)

// retryAfter is the pause after a command that has failed.
const retryAfter = 5 * time.Second

// runJobs runs the commands that may take hours, one at a time. Each can be cut short, and is finished by running it again.
func (s *shift) runJobs(ctx context.Context) {
	var said complaint.Last
	var seen *view
	for pause := lookEvery; sched.Rest(ctx, pause); {
		pause = lookEvery
		v := s.latest.Load()
		if v == seen || v.placement == nil {
			continue
		}
		for _, job := range []struct {
			failure string
			run     func(context.Context, *view) error
		}{{"a host is not retired yet", s.retire}, {"the replicas are not upgraded yet", s.roll}, {"the fleet file is not applied yet", s.apply}} {
			err := job.run(ctx, v)
			if said.Log(job.failure, err); err != nil {
				pause = retryAfter
			}
		}
		if s.upgraded(v) && *s.done.Load() == (jobsDone{parcel.Digest([]byte(s.FleetFile)), s.Image}) && v.settled() {
			s.ready.Store(true)
		}
		seen = s.latest.Load()
	}
}

// retire retires the hosts of forgotten nodes, once their cell has a host for their replicas.
func (s *shift) retire(ctx context.Context, v *view) (err error) {
	for _, name := range v.departed {
		_, cell, _ := v.config.Host(name) // the name came from there
		if !slices.ContainsFunc(v.places, func(p *place) bool { return p.host.GetAlive() && p.host.GetCell() == cell.Name }) {
			continue
		}
		var failed error
		switch host := upkeep.FindHost(v.placement, name); {
		case host.GetAlive() && !host.GetDrained():
			// The command would drain it too, but the courier could not end that drain if the node came back midway.
			_, failed = s.cellmend(ctx, "drain", name, "--reason", forDeletion)
		case !host.GetAlive() && drainOf(v, name):
			// The drain keeps agents from replacing the host's replicas.
			_, failed = s.cellmend(ctx, "undrain", name)
		}
		if failed == nil {
			_, failed = s.cellmend(ctx, "retire", name)
		}
		if err = errors.Join(err, failed); failed == nil {
			slog.Info("retired a host", "host", name)
		}
	}
	return err
}

// drainOf reports whether the courier has drained a host, which agents may no longer list.
func drainOf(v *view, host string) bool {
	return slices.ContainsFunc(v.overview.GetHolds(), func(h *api.Hold) bool {
		return h.GetScope() == host && strings.HasPrefix(h.GetReason(), reasonPrefix)
	})
}

// upgraded reports whether every node that stays has the chart's programs and pod.
func (s *shift) upgraded(v *view) bool {
	return !slices.ContainsFunc(v.places, func(p *place) bool {
		return !p.cordoned && (!p.hasPrograms(s.Image) || !p.hasRevision(s.Revision) || p.drainedFor(forUpgrade))
	})
}

// roll restarts the replicas of the nodes whose programs have changed while their pod stayed.
func (s *shift) roll(ctx context.Context, v *view) error {
	done := *s.done.Load()
	if done.Rolled == s.Image || !s.upgraded(v) ||
		slices.ContainsFunc(v.places, func(p *place) bool { return !p.running() || !p.hasPrograms(s.Image) }) {
		return nil
	}
	var hosts []string
	for _, p := range v.places {
		if p.hosting.Upgraded {
			hosts = append(hosts, p.hostName)
		}
	}
	if len(hosts) > 0 {
		slog.Info("rolling the replicas", "hosts", hosts)
		// A roll that was cut short has left a host drained. It may have been for another image, so a whole one follows.
		if slices.ContainsFunc(v.places, func(p *place) bool { return p.drainedFor("roll of ") }) {
			_, err := s.cellmend(ctx, "roll", "--resume")
			return err
		}
		if _, err := s.cellmend(ctx, append([]string{"roll"}, hosts...)...); err != nil {
			return err
		}
	}
	done.Rolled = s.Image
	s.done.Store(&done)
	return nil
}

// apply applies a fleet file that has changed. It waits for every node, since the first one places the replicas for good.
func (s *shift) apply(ctx context.Context, v *view) error {
	done, digest := *s.done.Load(), parcel.Digest([]byte(s.FleetFile))
	if done.Applied == digest || done.Applied != "" && !s.upgraded(v) ||
		slices.ContainsFunc(v.places, func(p *place) bool { return p.ready && !p.cordoned && !p.running() }) {
		return nil
	}
	path := filepath.Join(s.Home, "shards.yaml")
	if err := parcel.WriteFile(path, []byte(s.FleetFile), 0o600); err != nil {
		return err
	}
	out, err := s.cellmend(ctx, "apply", path)
	if err == nil {
		slog.Info("applied the fleet file", "output", string(out))
		done.Applied = digest
		s.done.Store(&done)
	}
	return err
}
