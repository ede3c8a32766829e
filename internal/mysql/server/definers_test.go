package server

import "testing"

func TestWhichProgramsGoRoundTheGuard(t *testing.T) {
	for unsafe, bodies := range map[bool][]string{
		true: {
			"SET GLOBAL /* c */ x=1", "set global transaction isolation level read committed", "set @a = 1, global x = 1",
			"set/**/@@persist.x := 1", "set `sql_log_bin` /* off */ = 0", "if replace(a, b, c) then set session sql_log_bin = 0; end if",
			"begin prepare s from 'set global x = 1'; execute s; end", "begin do 'it's'; set global x = 1; end",
		},
		false: {
			"begin /* Reset global counters */ update flags set global = 1; end", "begin declare global int; set global = 1; end",
			"select 'set global x = 1', @@sql_log_bin = 1", "set @global = @@global.x",
		},
	} {
		for _, body := range bodies {
			if goesRoundGuard(body) != unsafe {
				t.Errorf("%s was taken for unsafe: %v", body, !unsafe)
			}
		}
	}
}
