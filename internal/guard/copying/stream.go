package copying

import (
	"errors"
	"io"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/guard/transfer"
)

// outgoingStream is a copy for a replica of 0.3.
type outgoingStream struct {
	reader engine.CopyReader // nil after the last piece
	piece  transfer.Divisible
}

func openStream(e engine.Engine) (pieces, error) {
	streamer := e.Features().Streamer
	if streamer == nil {
		return nil, api.Refuse(api.Code_CODE_INVALID, "this engine gives a copy only as a list of files")
	}
	reader, err := streamer.OpenCopy()
	if err != nil {
		return nil, err
	}
	return &outgoingStream{reader: reader}, nil
}

func (s *outgoingStream) advance(*api.CopyRequest) (last bool, err error) {
	data, err := s.reader.Next(transfer.BatchBytes)
	if s.piece = transfer.Divide(data); errors.Is(err, io.EOF) {
		s.close()
		return true, nil
	}
	return false, err
}

func (s *outgoingStream) present(want *api.Want) (piece *api.Piece, delivered bool) {
	piece, final := s.piece.Piece(want)
	return piece, final && s.reader == nil
}

func (s *outgoingStream) close() {
	if reader := s.reader; reader != nil {
		s.reader = nil
		reader.Close()
	}
}
