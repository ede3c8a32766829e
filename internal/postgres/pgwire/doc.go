// Package pgwire has what a gateway and a replica's port both need to know of PostgreSQL's protocol. It keeps no session of
// its own, and parses no SQL.
//
//   - [Greet] and [ReadStartup] take the beginning of a connection, and [Refusal] and [Farewell] word its end.
//   - [Frames] finds the messages in a stream of bytes, however reads split it. On top of that, [Answers] tells whether a server
//     is in a transaction, and [Pipeline] which of a client's requests it has answered.
//   - [DialPeer], [Introduce] and [Aside] are what cellmend adds to the protocol between a gateway and a port.
package pgwire
