package pgwire

import (
	"encoding/binary"
	"errors"
	"io"
)

const (
	// keepCode heads the packet with which a gateway asks a port to keep their connection for a later session.
	keepCode = 1234<<16 | 7402
	// Kept is the port's whole answer. The next packet may then take any time, and is what would otherwise have come first.
	Kept = "K"
)

// AskToKeep returns once a port has agreed to keep a connection on which only TLS has been settled.
func AskToKeep(port io.ReadWriter) error {
	packet := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, PacketHeadBytes), keepCode)
	if _, err := port.Write(packet); err != nil {
		return err
	}
	answer := make([]byte, len(Kept))
	if _, err := io.ReadFull(port, answer); err != nil || string(answer) != Kept {
		return errors.Join(errors.New("the port keeps no connection"), err)
	}
	return nil
}

// IsKeep reports whether a connection's first packet is that of AskToKeep.
func IsKeep(packet []byte) bool { return binary.BigEndian.Uint32(packet[4:]) == keepCode }
