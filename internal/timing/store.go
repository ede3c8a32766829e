package timing

import "time"

// StoreRequest bounds one request to a store that is near. One that has shown itself to be far gets up to twice as long.
func (p Policy) StoreRequest() time.Duration { return 3 * p.RoundTrip }

// StoreSlowest bounds a request to a member that shows that it runs and has a leader. It is below etcd's own limit.
func (p Policy) StoreSlowest() time.Duration { return 4 * p.StoreRequest() }

// StoreResend is how long a request of unknown outcome is sent again. It outlasts an election by etcd's own timeout.
func (p Policy) StoreResend() time.Duration { return 2 * p.StoreRequest() }

// StoreLate is how much longer than usual a request may take before its member or the
// leader is in doubt. It is below TCP's shortest wait to send a lost packet again.
func (p Policy) StoreLate() time.Duration { return 4 * p.Turn / 5 }

// StoreLead is how far another member must be ahead of a late request, since a slow store answers many together.
func (p Policy) StoreLead() time.Duration { return 3 * p.Turn / 10 }

// StoreRedial is how often an agent tries a store that is down.
func (p Policy) StoreRedial() time.Duration { return 3 * p.Turn / 2 }

// StoreProbe is how often an agent tries a store that is up. A host takes twice as long.
func (p Policy) StoreProbe() time.Duration { return p.Pause }

// LeaderProbe is how often the global store's followers ask after their leader while no request is waiting.
func (p Policy) LeaderProbe() time.Duration { return p.Pause / 2 }

// LeaderBeat is how often any store's followers do while one is. A leader that misses five beats is replaced.
func (p Policy) LeaderBeat() time.Duration { return p.Turn / 5 }

// Election is how long a store may have no leader before it counts as down.
func (p Policy) Election() time.Duration { return 3 * p.Turn }

// AgentLease is how long an agent's locks and its share outlive it. Nothing waits for that, since locks are seized.
func (p Policy) AgentLease() time.Duration { return 4 * p.StoreProbe() }

// HoldBinds is how long after a cell's store has taken a hold every agent there either knows of it, or
// has stopped repairing replicas. It leaves room for clocks that drift.
func (p Policy) HoldBinds() time.Duration { return p.AgentLease() * 9 / 8 }

// HostLease is how long a silent host stays listed as alive.
func (p Policy) HostLease() time.Duration { return 2 * p.AgentLease() }

// StoreWatch is how often a watch asks its member how far it has got.
func (p Policy) StoreWatch() time.Duration { return 2 * p.StoreProbe() }

// StoreRide is how long a write that nobody waits for may wait for another to ride with.
func (p Policy) StoreRide() time.Duration { return p.Turn }

// Mirror is how long facts gather into one request to a cell's store.
func (p Policy) Mirror() time.Duration { return p.Turn / 5 }

// WriteBack lets the watch show that the global store has a fact already, as it nearly always does.
func (p Policy) WriteBack() time.Duration { return p.Answer() }

// PeerMirror is how much longer a fact in another agent's share is left to that agent.
func (p Policy) PeerMirror() time.Duration { return 2 * p.Pause }

// CellHeadStart is how long a starting agent waits for its cell's store, which
// remembers the global store and mirrors it, before it turns to the global store.
func (p Policy) CellHeadStart() time.Duration { return p.Repair / 6 }

// MemberSilence is how long a connection between a store's members may go unacknowledged.
func (p Policy) MemberSilence() time.Duration { return 2 * p.Answer() }

// Briefing is how long a starting agent waits to hear the global store's orders.
func (p Policy) Briefing() time.Duration { return p.Repair / 3 }

// ElectionStreak is how long, beyond its backoff, a store's leader must last to end a streak of elections.
func (p Policy) ElectionStreak() time.Duration { return 5 * p.Pause }

// MistakeLasts is how long a store's member remembers that it wrongly took its leader for silent.
func (p Policy) MistakeLasts() time.Duration { return p.Repair / 3 }
