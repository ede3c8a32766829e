package timing

import "time"

// Store has the waits of the stores' members and of their clients.
type Store struct{ policy Policy }

// Store returns them.
func (p Policy) Store() Store { return Store{p} }

// Request bounds one request to a store that is near. One that has shown itself to be far gets up to twice as long.
func (t Store) Request() time.Duration { return 3 * t.policy.RoundTrip }

// Slowest bounds a request to a member that shows that it runs and has a leader. It is below etcd's own limit.
func (t Store) Slowest() time.Duration { return 4 * t.Request() }

// Resend is how long a request of unknown outcome is sent again. It outlasts an election by etcd's own timeout.
func (t Store) Resend() time.Duration { return 2 * t.Request() }

// Late is how much longer than usual a request may take before its member or the
// leader is in doubt. It is below TCP's shortest wait to send a lost packet again.
func (t Store) Late() time.Duration { return 4 * t.policy.Turn / 5 }

// Lead is how far another member must be ahead of a late request, since a slow store answers many together.
func (t Store) Lead() time.Duration { return 3 * t.policy.Turn / 10 }

// Redial is how often an agent tries a store that is down.
func (t Store) Redial() time.Duration { return 3 * t.policy.Turn / 2 }

// Probe is how often an agent tries a store that is up. A host takes twice as long.
func (t Store) Probe() time.Duration { return t.policy.Pause }

// LeaderProbe is how often the global store's followers ask after their leader while no request is waiting.
func (t Store) LeaderProbe() time.Duration { return t.policy.Pause / 2 }

// LeaderBeat is how often any store's followers do while one is. A leader that misses five beats is replaced.
func (t Store) LeaderBeat() time.Duration { return t.policy.Turn / 5 }

// Election is how long a store may have no leader before it counts as down.
func (t Store) Election() time.Duration { return 3 * t.policy.Turn }

// AgentLease is how long an agent's locks and its share outlive it. Nothing waits for that, since locks are seized.
func (t Store) AgentLease() time.Duration { return 4 * t.Probe() }

// GlobalLease takes its place in the global store, and leaves time for the slowest renewal. A lease that runs out costs each member
// two syncs, during which it applies nothing else. So on slow disks the end of one lease would bring about the end of all.
func (t Store) GlobalLease() time.Duration { return t.Slowest() * 4 / 3 }

// HoldBinds is how long after a cell's store has taken a hold every agent there either knows of it, or
// has stopped repairing replicas. It leaves room for clocks that drift.
func (t Store) HoldBinds() time.Duration { return t.AgentLease() * 9 / 8 }

// HostLease is how long a silent host stays listed as alive.
func (t Store) HostLease() time.Duration { return 2 * t.AgentLease() }

// Watch is how often a watch asks its member how far it has got.
func (t Store) Watch() time.Duration { return 2 * t.Probe() }

// Ride is how long a write that nobody waits for may wait for another to ride with.
func (t Store) Ride() time.Duration { return t.policy.Turn }

// Mirror is how long facts gather into one request to a cell's store.
func (t Store) Mirror() time.Duration { return t.policy.Turn / 5 }

// WriteBack lets the watch show that the global store has a fact already, as it nearly always does.
func (t Store) WriteBack() time.Duration { return t.policy.Answer() }

// PeerMirror is how much longer a fact in another agent's share is left to that agent.
func (t Store) PeerMirror() time.Duration { return 2 * t.policy.Pause }

// CellHeadStart is how long a starting agent waits for its cell's store, which
// remembers the global store and mirrors it, before it turns to the global store.
func (t Store) CellHeadStart() time.Duration { return t.policy.Repair / 6 }

// MemberSilence is how long a connection between a store's members may go unacknowledged.
func (t Store) MemberSilence() time.Duration { return 2 * t.policy.Answer() }

// Briefing is how long a starting agent waits to hear the global store's orders.
func (t Store) Briefing() time.Duration { return t.policy.Repair / 3 }

// ElectionStreak is how long, beyond its backoff, a store's leader must last to end a streak of elections.
func (t Store) ElectionStreak() time.Duration { return 5 * t.policy.Pause }

// MistakeLasts is how long a store's member remembers that it wrongly took its leader for silent.
func (t Store) MistakeLasts() time.Duration { return t.policy.Repair / 3 }
