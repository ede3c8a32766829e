package server

import (
	"errors"
	"strings"
	"testing"
)

func TestARefusalNamesTheSettingAndNotItsValue(t *testing.T) {
	for _, text := range []string{
		"unknown variable 'some_key=s3'cret'.",
		"Variable 'some_key' can't be set to the value of 's3'cret'",
		"mysqld: Error while setting value 's3'cret' to 'some_key'.",
		"Unknown suffix 's' used for variable 'some_key' (value 's3'cret').",
	} {
		var w words
		w.hear("2027-01-09T12:00:00Z 0 [ERROR] [MY-000067] [Server] " + text)
		if said := w.explain(errors.New("it ended")).Error(); !strings.Contains(said, "some_key") || strings.Contains(said, "s3") || strings.Contains(said, "cret") {
			t.Error(said)
		}
	}
}
