// Package subscriptions reports the subscriptions whose first copies keep failing.
//
// Nothing here makes them safe in a failover. A worker commits without waiting, unless its subscription says otherwise, and each
// commit record also says how far it has got in the publisher's log. So any replica has both a row and that position, or neither.
// The publisher forgets only what the worker confirms, and the server's filter holds each confirmation until what it covers has
// a write quorum (outward.go in package postgres). Readers wait as package commitgate describes.
package subscriptions
