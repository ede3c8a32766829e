package api

import "slices"

// DeclarationFor returns what one of the shard's replicas is to be like, or nil if nothing is declared.
func (s *Spec) DeclarationFor(replica string) *Declaration {
	if trial := s.GetTrial(); trial != nil && trial.GetTrialOn() == replica {
		return trial
	}
	return s.GetDeclaration()
}

// Same reports whether two declarations ask for the same, whatever their revisions. Nil asks for nothing.
func (d *Declaration) Same(other *Declaration) bool {
	return slices.Equal(d.GetSettings(), other.GetSettings()) && slices.Equal(d.GetAccess(), other.GetAccess()) && d.GetLocale() == other.GetLocale()
}
