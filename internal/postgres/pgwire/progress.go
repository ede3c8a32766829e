package pgwire

// These let whoever adds messages of its own to a client's tell whose an answer is.

// Taken is the number of the last message that has joined the pipeline. The first is 1.
func (q *Pipeline) Taken() int { return q.taken }

// Running is the number of the message that the server is answering, or 0.
func (q *Pipeline) Running() int {
	if q.running == 0 {
		return 0
	}
	return q.runningNumber
}

// CaughtUp reports whether the server has answered or skipped every message.
func (q *Pipeline) CaughtUp() bool { return q.running == 0 && q.reached == len(q.queue) }

// Heedless reports whether the server would not run a command that came now, since it has met an error or wants a COPY's data.
func (q *Pipeline) Heedless() bool { return q.reached == len(q.queue) && (q.skipping || q.copying) }

// HasOnlyClosed reports whether the server has caught up, and has had only Close messages since it was last ready.
func (q *Pipeline) HasOnlyClosed() bool { return q.CaughtUp() && q.batch && !q.worked }

// InBatch reports whether a command of the extended protocol has no Sync after it yet.
func (q *Pipeline) InBatch() bool { return q.unsynced }
