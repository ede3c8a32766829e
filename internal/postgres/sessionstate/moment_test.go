package sessionstate

import "testing"

func TestEverySpellingOfAMomentIsFoundInLiteralsOnly(t *testing.T) {
	for text, want := range map[string]bool{
		"select 'now'::timestamptz":                           true,
		"select 'now()'::timestamptz":                         true,
		"select '[now,)'::tstzrange":                          true,
		"select timestamptz '10:00+02 Tomorrow'":              true,
		`select '{n\ow}'::timestamptz[]`:                      true,
		"select 'today UTC'::timestamptz":                     true,
		"select $t$yesterday allballs$t$::timestamp":          true,
		"select 'no' -- more\n'w'::timestamptz":               true,
		`select E'\x6eow'::timestamptz`:                       true,
		`select E'it\'s', 'now'::timestamptz`:                 true,
		`select 1 as "it's", 'now'::timestamptz`:              true,
		"select /* it's */ 'now'::timestamptz":                true,
		"select /* /* */ it's */ 'now'::timestamptz":          true,
		"insert into t (a, today) values ('a', now(), 'b')":   false,
		`select $1, "now", $2, now() from t where a = 'snow'`: false,
		"select 1 -- for 'now'":                               false,
	} {
		if hasMoment(text) != want {
			t.Errorf("%q gave %v", text, !want)
		}
	}
}
