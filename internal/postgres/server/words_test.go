package server

import (
	"io"
	"testing"
)

func TestLastWordsNameTheCauseAndBlameOnlyTheData(t *testing.T) {
	for _, test := range []struct {
		log, says string
		blames    bool
	}{
		{"[7] FATAL:  58P01: could not access file \"typo\"\n[7] LOCATION:  internal_load_library, dfmgr.c:206\n", `could not access file "typo"`, false},
		{"[7] FATAL:  58P01: could not open file \"base/1/2\"\n[7] CONTEXT:  WAL redo\n[7] LOCATION:  mdopenfork, md.c:522\n", `could not open file "base/1/2"`, true},
		{"[7] PANIK:  XX000: ungültige Seiten\n[7] ORT:  XLogCheckInvalidPages, xlogutils.c:268\n", "ungültige Seiten", true},
		{"[7] FATAL:  53100: no space\n[7] LOCATION:  mdextend, md.c:480\n", "no space", false},
		{"[7] FATAL:  XX000: incompatible\n[7] DETAIL:  BLCKSZ\n[7] LOCATION:  ReadControlFile, xlog.c:4100\n", "incompatible (BLCKSZ)", false},
		// An extension's setting may hold a secret.
		{"[7] FATAL:  22023: invalid value for parameter \"app.key\": \"secret\"\n[7] DETAIL:  secret is too short\n" +
			"[7] LOCATION:  call_string_check_hook, guc.c:9\n", `invalid value for parameter "app.key"`, false},
		// So may a command, which ends only the archiver.
		{"[7] FATAL:  XX000: archive command failed with exit code 127\n[7] DETAIL:  The failed archive command was: KEY=secret up\n" +
			"[7] LOCATION:  shell_archive_file, shell_archive.c:9\n" +
			"[7] FATAL:  22023: invalid value for parameter \"archive_command\": \"KEY=secret %z\"\n[7] LOCATION:  replace_percent_placeholders, percentrepl.c:9\n" +
			"[7] FATAL:  53100: no space\n[7] LOCATION:  mdextend, md.c:480\n", "no space", false},
		// A client's statements, and its errors, are no cause and are not passed on.
		{"[8] ERROR:  XX001: mine\n\tFATAL:  XX001: forged\n\tLOCATION:  mdread, md.c:1\n[8] LOCATION:  exec_stmt_raise, pl_exec.c:3\n" +
			"[7] LOG:  00000: server process (PID 8) was terminated\n[7] DETAIL:  Failed process was running: secret\n[7] LOCATION:  LogChildExit, postmaster.c:3\n",
			"server process was terminated", false},
	} {
		var words lastWords
		for i := range len(test.log) {
			if _, err := io.WriteString(&words, test.log[i:i+1]); err != nil {
				t.Fatal(err)
			}
		}
		if err := words.err(); err == nil || err.Error() != test.says || BlamesData(err) != test.blames {
			t.Errorf("%q gave %v, which blames the data: %t", test.log, err, BlamesData(err))
		}
	}
}
