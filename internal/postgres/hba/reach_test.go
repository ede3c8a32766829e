package hba

import (
	"strings"
	"testing"
)

// ruleOf reads "type database user address netmask method [option]", with "-" for no netmask.
func ruleOf(line string) Rule {
	f := strings.Fields(line)
	return Rule{
		Type: f[0], Databases: strings.Split(f[1], ","), Users: strings.Split(f[2], ","),
		Address: f[3], Netmask: strings.TrimPrefix(f[4], "-"), Method: f[5], Options: f[6:],
	}
}

func TestRulesAdmitNobodyOnlyIfEveryAdmittingRuleIsHidden(t *testing.T) {
	for text, want := range map[string]bool{
		"host all all all - md5":                                                               false,
		"host replication all all - md5":                                                       true,
		"hostssl all all all - md5 clientcert=verify-full":                                     true,
		"host all all all - ldap; host all all all - md5":                                      true,
		"hostssl all all all - cert; host all all all - md5":                                   false,
		"hostssl all all all - cert; hostnossl all all all - reject; host all app all - md5":   true,
		"host all admin all - ldap; host all admin,app all - md5":                              false,
		"host all all db.example - md5; host all all 10.0.0.0 255.0.0.0 md5":                   true,
		"host all all 0.0.0.0 0.0.0.0 reject; host all all all - md5":                          false,
		"host all all 10.0.0.0 255.0.0.0 reject; host all all 10.1.0.0 255.255.0.0 md5":        true,
		"host all all 10.1.0.0 255.255.0.0 reject; host all all 10.1.0.0 255.0.0.0 md5":        false,
		"host all all 0.0.0.0 0.0.0.0 reject; host all all :: :: gss; host shop app all - md5": true,
	} {
		var rules Rules
		for line := range strings.SplitSeq(text, ";") {
			rules = append(rules, ruleOf(line))
		}
		if got := rules.AdmitsNobody(); got != want {
			t.Errorf("%s: admits nobody is %t", text, got)
		}
	}
}
