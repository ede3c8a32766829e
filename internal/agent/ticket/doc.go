// Package ticket is an agent's side of its hosts' queues (package host/queue), for the work that the agent
// carries out itself: bootstraps and whole copies.
//
// The agent takes a ticket before any lock, and begins once each of the work's hosts has called it. So the wait counts toward
// no deadline and no back-off. Hosts are asked in the order of their names, so that two agents never wait for each other.
//
// A ticket only decides when to try. A host that gives no answer is passed over, since neither kind of work needs one.
package ticket
