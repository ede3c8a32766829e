// Package proxy moves bytes between clients and servers, and knows no database's protocol.
//
// A [Pump] joins one client to one server. Its [Policy] sees every byte, and decides what is passed on and when. A [Pool] spreads
// its pumps over a few event loops, each of which has a thread of its own only while it is busy.
//
// A session is opened on a goroutine of its own, with ordinary blocking reads. [Pump.Run] then takes its two [Socket]s out of Go's
// poller, and from there on nothing that the loop calls may wait. Work that must wait goes to [Pump.Go], and comes back through [Pump.Step].
//
// Locks are taken in this order: the pool's, a pump's, a loop's.
package proxy
