package hbaline

import (
	"strings"
	"testing"
)

func TestALineThatThePortCannotHonourIsRefusedByName(t *testing.T) {
	for line, want := range map[string]string{
		"hostssl all all all scram-sha-256":                            "",
		"host shop, \"my db\" +app,\"a#b\" 10.0.0.0/8 md5 # ldap a=b":  "",
		"host\tall all 10.0.0.0 255.0.0.0 trust":                       "",
		"host all all ::1/128 password":                                "",
		"host all all db.example reject":                               "a host name",
		"host all bob 10.0.0.0/8 reject":                               "",
		"hostssl all all all scram-sha-256 clientcert=verify-full":     "the option clientcert",
		"host all all 10.0.0.0 255.0.0.0 ldap ldapserver=ldap.example": "the method ldap",
		"hostssl all all samenet cert":                                 "the method cert",
		"host all all db.example md5":                                  "a host name",
		`host all app,"/^a.*" all md5`:                                 "a regular expression",
		"host all all 10.0.0.0 md5":                                    "a rule needs",
		"host all all":                                                 "a rule needs",
	} {
		if _, err := Parse(line, false); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", line, err, want)
		}
	}
}
