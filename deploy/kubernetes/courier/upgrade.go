package courier

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"cellmend/deploy/kubernetes/parcel"
)

// An upgrade has three stages, each of which takes one node at a time. The programs come first, and replicas go on meanwhile.
// Then steer replaces the pods if their template has changed. Last, a job rolls any replica that still runs an old program.

// stirPause lets the agents notice that a part has restarted, before their word is taken that none is missing.
const stirPause = 5 * time.Second

// restartTime is how long an order to restart is taken to need, during which no other node may go.
const restartTime = 10 * time.Second

// calm reports whether one node's stores and agent may be restarted now. A drained node may be switched off at any moment.
func (s *shift) calm(v *view) bool {
	return time.Since(s.stirred) > stirPause && v.settled() && !slices.ContainsFunc(v.places, func(p *place) bool {
		return released(p.anchor) || p.host.GetDrained()
	})
}

// brokenAfter is far longer than any part needs to restart.
const brokenAfter = 30 * time.Second

// noteBroken times the nodes that are up, and whose parts agents find missing.
func (s *shift) noteBroken(v *view) {
	since := map[string]time.Time{}
	for _, p := range v.places {
		if v.placement != nil && p.ready && !p.host.GetAlive() {
			since[p.name] = cmp.Or(s.hostless[p.name], time.Now())
		}
	}
	s.hostless = since
}

// broken reports whether a node is upgraded out of turn. The fleet is never calm with it, so no rollback could reach it otherwise.
func (s *shift) broken(p *place) bool {
	since, hostless := s.hostless[p.name]
	return hostless && time.Since(since) > brokenAfter && time.Since(s.restarted) > brokenAfter
}

func (p *place) hasPrograms(image string) bool {
	return p.both(func(r *parcel.Report) bool { return r.Programs == image })
}

func (p *place) hasRevision(revision string) bool {
	return p.both(func(r *parcel.Report) bool { return r.Revision == revision })
}

// upgradePrograms gives one more anchor the new image, from which it installs the programs.
func (s *shift) upgradePrograms(ctx context.Context, v *view) error {
	var next *place
	for _, p := range v.places {
		switch {
		case p.anchor == nil:
		case p.anchor.Annotations[imageAnnotation] == s.Image:
			if !p.hasPrograms(s.Image) {
				s.stirred = time.Now()
			}
		case s.broken(p):
			return s.upgradeAnchor(ctx, p)
		case next == nil:
			next = p
		}
	}
	if next == nil || !s.calm(v) {
		return nil
	}
	return s.upgradeAnchor(ctx, next)
}

func (s *shift) upgradeAnchor(ctx context.Context, p *place) error {
	slog.Info("upgrading a node's programs", "node", p.name, "image", s.Image)
	s.stirred, s.restarted = time.Now(), time.Now()
	return s.cluster.patch(ctx, p.anchor, `{"metadata": {"annotations": {%q: %q}}, "spec": {"containers": [{"name": "anchor", "image": %[2]q}]}}`, imageAnnotation, s.Image)
}

// restartMember restarts one member of a store that has changed, since a member reads its store's addresses only as it starts.
func (s *shift) restartMember(v *view) {
	cfg, err := s.ownConfig()
	if err != nil {
		return // deliver reports it
	}
	for _, p := range v.places {
		data, err := s.deliveries(cfg, s.vault.Nodes[p.name])
		if err != nil || p.control == nil || p.anchor != nil && p.control.Delivery != parcel.Digest(data[string(parcel.Control)]) {
			s.stirred = time.Now()
		}
	}
	if !s.calm(v) {
		return
	}
	for _, at := range seatsOf(cfg) {
		if m := s.vault.Members[at.name]; m != nil && m.Store != at.storeDigest() {
			slog.Info("restarting a store's member", "member", at.name)
			m.Store, s.stirred, s.restarted = at.storeDigest(), time.Now(), time.Now()
			return
		}
	}
}

// dead reports whether a node's pod has no host's container, and so no replica, as after a failed upgrade.
func (s *shift) dead(p *place) bool { return s.broken(p) && p.hosting == nil }

// nextPod returns the node whose pod is to be replaced now, or nil.
func (s *shift) nextPod(v *view) *place {
	for _, p := range v.places {
		if s.dead(p) && p.pod != nil && p.pod.Annotations[revisionAnnotation] != s.Revision {
			return p
		}
	}
	if i := slices.IndexFunc(v.places, func(p *place) bool { return p.drainedFor(forUpgrade) }); i >= 0 {
		if p := v.places[i]; !p.hasRevision(s.Revision) {
			return p
		}
		return nil
	}
	if !s.calm(v) || slices.ContainsFunc(v.places, func(p *place) bool { return p.anchor != nil && !p.hasPrograms(s.Image) }) {
		return nil
	}
	if i := slices.IndexFunc(v.places, func(p *place) bool { return !p.cordoned && !p.hasRevision(s.Revision) }); i >= 0 {
		return v.places[i]
	}
	return nil
}

// replacePod deletes a node's pod once the node can be spared. The DaemonSet then makes one from its new template.
func (s *shift) replacePod(ctx context.Context, v *view, p *place) error {
	if p.pod == nil || p.pod.Annotations[revisionAnnotation] == s.Revision {
		return nil
	}
	if s.dead(p) {
		s.restarted = time.Now()
	} else if err := s.vacate(ctx, v, p, forUpgrade); err != nil {
		return err
	}
	if p.pod.DeletionTimestamp == nil {
		slog.Info("replacing a node's pod", "node", p.name)
	}
	return s.cluster.remove(ctx, p.pod)
}
