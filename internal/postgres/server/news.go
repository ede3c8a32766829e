package server

import "cellmend/internal/child"

// These are the kinds of event that wake a guard's routine checks, through Dir.Lull. A change of the replica's role counts as all of them.
const (
	// SettingsChanged is a change to a file at the top of the data directory, where the configuration is, or a reload, or a declaration.
	SettingsChanged child.News = 1 << iota
	// CatalogChanged is a commit that changes roles, databases or another catalog that all databases share.
	CatalogChanged
	// FilesChanged is a file that is made, removed, renamed or given other rights, or a checkpoint.
	FilesChanged
	// FilesWritten is a change to the content or the length of a file that holds pages.
	FilesWritten
	// SlotsChanged is a replication slot that is made or dropped.
	SlotsChanged
	// PageAccused is a line in the server's log about a bad page.
	PageAccused
	// LoginsInDoubt is anything that the postmaster logs, or a change to its socket or to a file's rights.
	LoginsInDoubt
	// StraySeen is a new link or directory in the data directory, or a file there that is not the server's.
	StraySeen
	// Unannounced is what no event tells of. Checks look for it in each sweep, and at their own pace while events can't be heard.
	Unannounced
)
