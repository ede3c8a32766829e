package journal

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"time"

	"cellmend/internal/disk"
	"cellmend/internal/sched"
)

const (
	// batchEvery is the least time between the starts of two batches. A batch costs as much as ten appends in it.
	batchEvery = 2 * time.Millisecond
	// checkEvery is how soon deleted files are noticed, and retryEvery how often a failed journal is opened again.
	checkEvery, retryEvery = time.Second, time.Second
)

// Options describe a host's journal.
type Options struct {
	Sched sched.Scheduler
	FS    disk.FS
	Dir   string
	// FileBytes is the length of each of its two files. They should last longer than replicas take between
	// checkpoints, or more is written twice. Zero is the default.
	FileBytes int64
	Log       *slog.Logger
}

// Server writes a host's journal. Its methods need the turn.
type Server struct {
	files
	// shards is by replica, for those that the host has.
	shards map[string]string
	// attached has the one connection that may append for each replica.
	attached map[string]Conn
	// open lists the same connections, in an order that replays.
	open []Conn
	// batch has the records that are not written yet, and waiting the senders of those that want an answer.
	batch, message []byte
	waiting        []Conn
	// retired lists the replicas whose pieces the next batch lets go of.
	retired []string
}

// NewServer returns a Server that knows of no replica. It does not yield.
func NewServer(options Options) *Server {
	options.FileBytes = cmp.Or(options.FileBytes, 32<<20)
	options.Log = cmp.Or(options.Log, slog.New(slog.DiscardHandler))
	return &Server{files: files{Options: &options}, shards: map[string]string{}, attached: map[string]Conn{}}
}

// Place tells it of one of the host's replicas.
func (s *Server) Place(shard, replica string) { s.shards[replica] = shard }

// Retire forgets a replica, and lets go of its piece.
func (s *Server) Retire(replica string) {
	delete(s.shards, replica)
	s.retired = append(s.retired, replica)
	if conn := s.attached[replica]; conn != nil {
		s.drop(conn)
	}
}

// Run serves until the scheduler stops. After a failure, replicas use their own logs until it has started again.
func (s *Server) Run(listener Listener) {
	defer s.close()
	for {
		err := s.files.open()
		if err == nil {
			err = s.serve(listener)
		}
		s.Log.Warn("the journal is out of use, and replicas write their own logs", "error", err)
		for len(s.open) > 0 {
			s.drop(s.open[0])
		}
		s.close()
		for began := s.Sched.Now(); s.Sched.Now().Sub(began) < retryEvery; {
			listener.Receive(0, retryEvery, func(from Conn, _ []byte) { from.Close() })
		}
	}
}

func (s *Server) serve(listener Listener) error {
	s.batch, s.waiting = beginBatch(s.batch), nil
	take, durable := s.take, []byte{kindAppend}
	for began, checked := (time.Time{}), s.Sched.Now(); ; {
		for len(s.waiting) == 0 {
			listener.Receive(batchEvery-s.Sched.Now().Sub(began), sched.Forever, take)
		}
		if began = s.Sched.Now(); began.Sub(checked) >= checkEvery {
			if err := s.check(); err != nil {
				return err
			}
			checked = began
		}
		for _, replica := range s.retired {
			if _, again := s.shards[replica]; !again {
				s.batch = (&record{replica: []byte(replica), fresh: true}).appendTo(s.batch)
				delete(s.pieces, replica)
			}
		}
		s.retired = nil
		if err := s.commit(s.batch); err != nil {
			return err
		}
		for _, conn := range s.waiting {
			if !conn.Send(durable) {
				s.drop(conn)
			}
		}
		s.batch, s.waiting = beginBatch(s.batch), s.waiting[:0]
	}
}

func (s *Server) take(from Conn, message []byte) {
	var r record
	if len(message) == 0 {
		s.drop(from)
		return
	}
	if _, ok := r.read(message[1:]); !ok {
		s.drop(from)
		return
	}
	switch kind := message[0]; {
	case (kind == kindAppend || kind == kindCheckpoint) && s.attached[string(r.replica)] == from:
		s.batch = append(s.batch, message[1:]...)
		if s.pieces.add(&r, s.nextGeneration()); kind == kindAppend {
			s.waiting = append(s.waiting, from)
		}
	case kind == kindAttach && s.alone(string(r.replica)):
		// What an earlier run of the replica has left in its socket must not come after this run's appends.
		if earlier := s.attached[string(r.replica)]; earlier != nil {
			s.drop(earlier)
		}
		s.attached[string(r.replica)], s.open = from, append(s.open, from)
		s.answer(from, kind, record{stream: s.journal})
	case kind == kindRecover && r.File == s.journal:
		s.answer(from, kind, record{Piece: s.pieces.of(string(r.replica), r.stream)})
	default:
		s.drop(from)
	}
}

// alone reports whether a replica is the host's only one of its shard. Two members must not lose their data together.
func (s *Server) alone(replica string) bool {
	shard, placed := s.shards[replica]
	for other, its := range s.shards {
		placed = placed && (its != shard || other == replica)
	}
	return placed
}

func (s *Server) answer(to Conn, kind byte, r record) {
	if s.message = r.appendTo(append(s.message[:0], kind)); !to.Send(s.message) {
		s.drop(to)
	}
}

func (s *Server) drop(conn Conn) {
	conn.Close()
	s.open = slices.DeleteFunc(s.open, func(c Conn) bool { return c == conn })
	maps.DeleteFunc(s.attached, func(_ string, c Conn) bool { return c == conn })
}
