package engine

// RequestWatcher is a Gate that wants to know whether a primary has clients. The log does not show those that only read.
type RequestWatcher interface {
	// NoteRequests says that a client has just sent one. Twice a second is enough. It does not yield.
	NoteRequests()
}
