package sessionstate

import (
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

func TestAFractionIsExactOnlyIfItWasSpelledOut(t *testing.T) {
	for query, want := range map[string]bool{
		"set pg_trgm.similarity_threshold = 0.5":                   true,
		"SET pg_trgm.similarity_threshold TO '.50'; select 1":      true,
		"select set_config('pg_trgm.x', '0.5', false)":             true,
		"select set_limit(0.5)":                                    true,
		"select set_limit(0.5 + 1e-7)":                             false,
		"select set_limit(n) from t":                               false,
		"set pg_trgm.x = 0.5000001":                                false,
		"set pg_trgm.x = 0.5000001; set pg_trgm.y = 0.5; select 1": false,
	} {
		if new(Tracker).send(1, &pgproto3.Query{String: query}).names.fractions.exact("0.5") != want {
			t.Errorf("%q gave %v", query, !want)
		}
	}
}
