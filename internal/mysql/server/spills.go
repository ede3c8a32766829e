package server

import (
	"context"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// Writes is what one client's session has put on the disk.
type Writes struct {
	// Tablespaces is the size of those with its temporary tables. They shrink only when the session ends.
	Tablespaces uint64
	// Ever counts the bytes that its thread has written to any file.
	Ever uint64
	// Idle says that it runs no command.
	Idle bool
}

// Writes returns those of the clients' sessions, by their ids.
func (p *Process) Writes(ctx context.Context) (map[int]Writes, error) {
	_, rows, err := Table(ctx, p.db, `select processlist_id, thread_os_id, bytes, processlist_command from performance_schema.threads
		left join (select id, sum(size) bytes from information_schema.innodb_session_temp_tablespaces group by id) spaces on id = processlist_id
		where name = 'thread/sql/one_connection' and processlist_user <> ?`, GuardUser)
	all := map[int]Writes{}
	for _, row := range rows {
		w := Writes{Idle: row[3] == "Sleep"}
		id, _ := strconv.Atoi(row[0])                        // It is a number.
		w.Tablespaces, _ = strconv.ParseUint(row[2], 10, 64) // A session may have none.
		if counts, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%s/io", p.PID(), row[1])); err == nil {
			_, _ = fmt.Sscanf(string(counts), "rchar: %d\nwchar: %d", new(uint64), &w.Ever) // The kernel's format is fixed.
		}
		all[id] = w
	}
	return all, err
}

// Unnamed returns the size of the files that the server has open under no name. Sorts, joins and large transactions spill into those.
func (p *Process) Unnamed() (bytes uint64) {
	// Files come and go meanwhile, so errors are passed over.
	dir, err := os.Open(fmt.Sprintf("/proc/%d/fd", p.PID()))
	if err != nil {
		return 0
	}
	defer dir.Close()
	names, _ := dir.Readdirnames(0)
	for _, name := range names {
		var file unix.Stat_t
		if unix.Fstatat(int(dir.Fd()), name, &file, 0) == nil && file.Mode&unix.S_IFMT == unix.S_IFREG && file.Nlink == 0 {
			bytes += uint64(file.Size)
		}
	}
	return bytes
}
