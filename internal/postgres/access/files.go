package access

import (
	"errors"
	"path"

	"cellmend/internal/postgres/hba"
	"cellmend/internal/postgres/server"
)

// editFile holds a standby's own edit of its pg_hba.conf, outside the data that a copy replaces.
const editFile = "pg_hba.edited"

// ruleFiles are pg_hba.conf, and the files beside it that say where its text came from.
type ruleFiles struct {
	Files
	data, owner string
}

func (f ruleFiles) rules() string { return path.Join(f.data, server.RulesFile) }

// taken has the primary's text as this replica last took it. A pg_hba.conf that differs has been edited here.
func (f ruleFiles) taken() string { return path.Join(f.data, hba.TakenFile) }

// follow keeps a standby's pg_hba.conf the same as the primary's, so that whoever edits it after a
// promotion starts from the rules in force. If it has been edited here, it keeps that edit instead, across
// copies and rewinds too. A file that names others is never copied, since those may be anywhere.
func (f ruleFiles) follow(primary *hba.ShardRules) error {
	if err := f.restoreEdit(); err != nil {
		return err
	}
	text, err := f.ReadFile(f.rules())
	if primary == nil || err != nil {
		return nil //nolint:nilerr // a file that can't be read is reported when it is parsed
	}
	own := string(text)
	taken, missing := f.ReadFile(f.taken())
	switch unedited := missing == nil && string(taken) == own || missing != nil && hba.IsDefault(own); {
	case own == primary.Text:
	case !unedited && !hba.NamesFiles(own):
		return f.keep(editFile, own)
	case !unedited || hba.NamesFiles(primary.Text):
		return f.RemoveAll(editFile)
	default:
		if err := f.Put(f.rules(), []byte(primary.Text)); err != nil {
			return err
		}
	}
	return errors.Join(f.keep(f.taken(), primary.Text), f.RemoveAll(editFile))
}

// restoreEdit puts this replica's own edit back into data that has come from another.
func (f ruleFiles) restoreEdit() error {
	ownerFile := path.Join(f.data, hba.OwnerFile)
	if owner, _ := f.ReadFile(ownerFile); string(owner) == f.owner { // with none, it is another's
		return nil
	}
	if edit, err := f.ReadFile(editFile); err == nil {
		// The source's record of what it took says nothing about this file.
		if err := errors.Join(f.Put(f.rules(), edit), f.Put(f.taken(), nil)); err != nil {
			return err
		}
	}
	return f.Put(ownerFile, []byte(f.owner))
}

// noteShared records that a primary's text is now the shard's, and lists for its operator the earlier primaries' rules that still apply.
func (f ruleFiles) noteShared(text string, earlier []hba.Rules) error {
	var inherited string
	for _, rules := range earlier {
		inherited += "# An earlier primary's rules\n" + rules.String()
	}
	err, inheritedFile := errors.Join(f.keep(f.taken(), text), f.RemoveAll(editFile)), path.Join(f.data, hba.InheritedFile)
	if inherited == "" {
		return errors.Join(err, f.RemoveAll(inheritedFile))
	}
	return errors.Join(err, f.keep(inheritedFile, inherited))
}

// keep writes a file unless it has that content already.
func (f ruleFiles) keep(name, content string) error {
	if old, err := f.ReadFile(name); err == nil && string(old) == content {
		return nil
	}
	return f.Put(name, []byte(content))
}
