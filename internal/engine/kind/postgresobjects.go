package kind

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"cellmend/api"
	"cellmend/internal/password"
)

// Role is one that each of a group's shards has.
type Role struct {
	Name string `yaml:"name"`
	// PasswordFile is relative to the fleet file. A role with one may log in.
	PasswordFile string   `yaml:"password-file,omitempty"`
	MemberOf     []string `yaml:"member-of,omitempty"`
	Attributes   []string `yaml:"attributes,omitempty"`

	// secret is the password, and fleet is part of each of its salts.
	secret, fleet string
}

// Database is one that each of a group's shards has.
type Database struct {
	Name       string   `yaml:"name"`
	Owner      string   `yaml:"owner,omitempty"`
	Extensions []string `yaml:"extensions,omitempty"`
}

// RoleAttributes lists those that a Role may be given.
func RoleAttributes() []string { return []string{"bypassrls", "createdb", "createrole", "replication"} }

// checkNames refuses what the server would cut short, or could not be told.
func checkNames(names ...string) error {
	const longest = 63
	for _, name := range names {
		if name == "" || len(name) > longest || strings.ContainsAny(name, "\x00\r\n") {
			return fmt.Errorf("%q is not a name of 1 to %d bytes on one line", name, longest)
		}
	}
	return nil
}

func (r Role) check() error {
	if r.Name == "postgres" || strings.HasPrefix(r.Name, "pg_") || strings.HasPrefix(r.Name, "cellmend") {
		return fmt.Errorf("the role %s is PostgreSQL's or cellmend's own, and can't be declared", r.Name)
	}
	for _, word := range r.Attributes {
		if !slices.Contains(RoleAttributes(), strings.ToLower(word)) {
			return fmt.Errorf("the attribute %q is none of %s", word, strings.Join(RoleAttributes(), ", "))
		}
	}
	return cmp.Or(checkNames(r.Name), checkNames(r.MemberOf...))
}

func (d Database) check() error {
	if d.Name == "template0" {
		return fmt.Errorf("%s takes no sessions, and can't be declared", d.Name)
	}
	return cmp.Or(checkNames(d.Name, cmp.Or(d.Owner, d.Name)), checkNames(d.Extensions...))
}

func (p *Postgres) checkObjects() (key string, err error) {
	for i, r := range p.Roles {
		if err = r.check(); slices.ContainsFunc(p.Roles[:i], func(other Role) bool { return other.Name == r.Name }) {
			err = fmt.Errorf("there is another role named %s", r.Name)
		}
		if err != nil {
			return fmt.Sprintf("roles[%d]", i), err
		}
	}
	for i, d := range p.Databases {
		if err = d.check(); slices.ContainsFunc(p.Databases[:i], func(other Database) bool { return other.Name == d.Name }) {
			err = fmt.Errorf("there is another database named %s", d.Name)
		}
		if err != nil {
			return fmt.Sprintf("databases[%d]", i), err
		}
	}
	return "", nil
}

// verifier is empty if the role has no password. It is the same in each apply. Each shard's has a salt
// of its own, or a host that saw a login to one shard could log in to all the others.
func (r Role) verifier(shard string) string {
	if r.secret == "" {
		return ""
	}
	return string(password.For(r.secret, "the role "+r.Name+" of "+r.fleet+"/"+shard))
}

// ReadSecrets implements SecretReader.
func (p *Postgres) ReadSecrets(fleet string, read func(file string) (string, error)) (string, error) {
	for i, r := range p.Roles {
		if r.PasswordFile == "" {
			continue
		}
		secret, err := read(r.PasswordFile)
		if err != nil {
			return fmt.Sprintf("roles[%d].password-file", i), err
		}
		p.Roles[i].secret, p.Roles[i].fleet = secret, fleet
	}
	return "", nil
}

// objects is nil if none is declared.
func (p *Postgres) objects(shard string) *api.Objects {
	if len(p.Roles)+len(p.Databases) == 0 {
		return nil
	}
	all := new(api.Objects)
	for _, r := range p.Roles {
		attributes := strings.Fields(strings.ToLower(strings.Join(r.Attributes, " ")))
		all.Roles = append(all.Roles, &api.DeclaredRole{Name: r.Name, Verifier: r.verifier(shard), MemberOf: r.MemberOf, Attributes: attributes})
	}
	for _, d := range p.Databases {
		all.Databases = append(all.Databases, &api.DeclaredDatabase{Name: d.Name, Owner: d.Owner, Extensions: d.Extensions})
	}
	slices.SortFunc(all.Roles, func(a, b *api.DeclaredRole) int { return cmp.Compare(a.GetName(), b.GetName()) })
	slices.SortFunc(all.Databases, func(a, b *api.DeclaredDatabase) int { return cmp.Compare(a.GetName(), b.GetName()) })
	return all
}
