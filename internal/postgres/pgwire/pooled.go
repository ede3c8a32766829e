package pgwire

import (
	"encoding/binary"
	"errors"
	"slices"
)

// A pooled session needs nothing at a port while it is idle. So its gateway may detach it, keep the connection as a link, and
// attach that session or another later, on any link to any replica of the shard.
const (
	// PooledAside tells a gateway, before the login's ReadyForQuery, that the session is pooled. Its body is the session's ticket.
	PooledAside = 'p'
	// StateAside comes before a ReadyForQuery if a pooled session's state has changed. [PooledState.Take] reads it.
	StateAside = 's'
	// DetachAside frees a link of its idle session. It gets no answer. Its body is empty, or DetachBriefly.
	DetachAside = 'd'
	// DetachBriefly says that the same session is attached again at once, so that it has been nowhere else meanwhile.
	DetachBriefly = 1
	// AttachAside gives a free link a session, whose requests may follow at once. [Attachment] is its body.
	// The port sends it back with no body before it passes on any of them.
	AttachAside = 'a'
	// WarmAside has the same body. The replica keeps backends ready for that login until the link closes, and sends it back once it has some.
	WarmAside = 'w'

	// MaxState bounds a pooled session's state, and MaxAside any aside.
	MaxState = 256 << 10
	MaxAside = MaxState + maxIntroduction + 2*MaxStartup
	// CancelKeyBytes is the size of a pooled session's key.
	CancelKeyBytes = 8

	linkCode = 1234<<16 | 7401
)

// The first byte of a StateAside's body has these flags. The rest is state.
const (
	// StateBound says that the session has something which only this port can give it, so that it must stay attached.
	StateBound = 1 << iota
	// StateAdded says that the rest follows the earlier state, and does not replace it.
	StateAdded
)

// LinkPacket is the first packet of a link that begins with no session. It gets no answer.
func LinkPacket() []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, PacketHeadBytes), linkCode)
}

// IsLink reports whether a connection's first packet is a LinkPacket.
func IsLink(packet []byte) bool { return binary.BigEndian.Uint32(packet[4:]) == linkCode }

// PooledState is what a gateway keeps of a pooled session.
type PooledState struct {
	// Bytes mean something only to a port.
	Bytes []byte
	// Bound says that the session can't be detached, and ends with its link.
	Bound bool
}

// Take applies the body of a StateAside, after its subject.
func (s *PooledState) Take(body []byte) error {
	if len(body) == 0 {
		return errors.New("a pooled session's state has no flags")
	}
	if s.Bound = body[0]&StateBound != 0; body[0]&StateAdded == 0 {
		s.Bytes = nil
	}
	if len(s.Bytes)+len(body)-1 > MaxState {
		return errors.New("a pooled session's state is too large")
	}
	s.Bytes = append(s.Bytes, body[1:]...)
	return nil
}

// Attachment brings a pooled session to a port.
type Attachment struct {
	// Introduction is from Introduce, with the session's ticket, and Startup is the packet that followed it at the login.
	Introduction, Startup []byte
	// CancelKey is the body of the login's BackendKeyData. It stays the same at every replica.
	CancelKey []byte
	// State is the session's, or for a warm link from WarmState.
	State []byte
}

// WarmState asks a port to keep some backends ready.
func WarmState(backends uint8) []byte { return []byte{backends} }

// WarmBackends is how many a warm link asks for.
func (a Attachment) WarmBackends() int {
	const unsaid = 4
	if len(a.State) == 0 {
		return unsaid
	}
	return int(a.State[0])
}

// Aside returns the whole message, whose subject is AttachAside or WarmAside.
func (a Attachment) Aside(subject byte) []byte {
	key := make([]byte, CancelKeyBytes)
	copy(key, a.CancelKey)
	return Aside(subject, slices.Concat(a.Introduction, a.Startup, key, a.State)...)
}

// ReadAttachment takes the body of such a message, after its subject.
func ReadAttachment(body []byte) (a Attachment, _ error) {
	malformed := errors.New("the gateway's attachment is malformed")
	for _, packet := range []*[]byte{&a.Introduction, &a.Startup} {
		if len(body) < PacketHeadBytes {
			return a, malformed
		}
		size := int(binary.BigEndian.Uint32(body))
		if size < PacketHeadBytes || size > len(body) {
			return a, malformed
		}
		*packet, body = body[:size], body[size:]
	}
	if len(body) < CancelKeyBytes || !IsIntroduction(a.Introduction) {
		return a, malformed
	}
	a.CancelKey, a.State = body[:CancelKeyBytes], body[CancelKeyBytes:]
	return a, nil
}
