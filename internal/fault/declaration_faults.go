package fault

import (
	"strings"

	"cellmend/api"
)

const (
	// NotAsDeclared names the fault of a replica that lacks its declaration, or has drifted from it.
	NotAsDeclared = "not-as-declared"
	// DeclarationRefused names the report on a replica that objects to its declaration.
	DeclarationRefused = "declaration-refused"
)

// AwaitsDeclaration reports whether an apply has declared something that the replica has yet to take.
func (r *Replica) AwaitsDeclaration() bool {
	return r.Status.GetDeclared().GetRevision() < r.Declaration.GetRevision()
}

// notAsDeclared has no ladder, since a restart would do no more for it than a mend does.
func notAsDeclared() Entry {
	return Entry{
		Name: NotAsDeclared, Scope: api.Scope_SCOPE_REPLICA, Remedy: Mend,
		Test:   "its database's settings or access rules differ from those that its group has in the fleet file",
		Advice: "Make the change in the fleet file, and `cellmend apply` that. To try one by hand, `cellmend hold` the replica first.",
		ofReplica: func(r *Replica) string {
			has := r.Status.GetDeclared()
			declared := has != nil && r.Declaration != nil
			mendable := declared && r.Status.GetDisk() == api.Disk_DISK_OK && (r.follower() || r.leads())
			if r.AwaitsDeclaration() {
				return when(mendable, "it has yet to take its group's latest declaration")
			}
			return when(mendable, strings.Join(has.GetDrift(), "; "))
		},
	}
}

func declarationRefused() Entry {
	return Entry{
		Name: DeclarationRefused, Scope: api.Scope_SCOPE_REPORT, Remedy: None, Wait: api.Wait_WAIT_OPERATOR,
		Test:      "its database can't be made as the fleet file says, or has settings of its own that the file does not name",
		Advice:    "The evidence names each cause. Correct the fleet file, and `cellmend apply` it.",
		ofReplica: func(r *Replica) string { return strings.Join(r.Status.GetDeclared().GetObjections(), "; ") },
	}
}
