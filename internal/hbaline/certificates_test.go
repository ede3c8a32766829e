package hbaline

import (
	"fmt"
	"strings"
	"testing"
)

func TestWhichRulesMayAskForACertificate(t *testing.T) {
	const fine, mixed = "<nil>", "would decide between cert and a password"
	for rules, want := range map[string]string{
		"hostssl all all all cert":                       fine,
		`hostssl all all all md5 clientcert="verify-ca"`: fine,
		"host all all all cert":                          "needs a hostssl rule",
		"hostssl all all all cert map=people":            "the option map",
		"hostssl all all all cert clientname=DN":         "the option clientname",
		"hostssl all all all md5 clientcert=1":           "the option clientcert",
		"hostssl all all all cert clientcert=verify-ca":  "does not support",

		"hostssl all app all cert; hostssl all all all md5":                              fine,
		"hostssl all postgres all md5; hostssl all all all cert":                         fine,
		"hostssl replication all 10.0.0.0/8 cert; host all all all md5":                  fine,
		"hostssl all app 10.0.0.0/8 cert; hostssl all all 10.1.0.0/16 md5":               fine,
		"hostssl all app 10.0.0.0/8 cert; host all app all reject; host all all all md5": fine,
		"hostssl all app 10.0.0.0/8 cert; hostssl all all all md5":                       mixed,
		"hostssl all +people all cert; host all app all md5":                             mixed,
		"host all all 127.0.0.1/32 md5; hostssl all app all cert":                        mixed,
	} {
		if _, err := CheckAll(strings.Split(rules, "; "), true); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s: got %v, want %s", rules, err, want)
		}
	}
}
