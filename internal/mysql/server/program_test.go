package server

import "testing"

func TestOnlyTestedVersionsAreSupported(t *testing.T) {
	for said, supported := range map[string]bool{
		"/usr/sbin/mysqld  Ver 8.4.2 for Linux on x86_64 (MySQL Community Server - GPL)": true,
		"/usr/sbin/mysqld  Ver 9.6.0 for Linux on x86_64":                                true,
		"/opt/8.4.2/mysqld  Ver 8.0.40 for Linux on x86_64":                              false,
		"mysqld  Ver 10.11.6-MariaDB-0+deb12u1 for debian-linux-gnu":                     false,
		"mysqld  Ver 10.0.0 for Linux on x86_64":                                         false,
	} {
		if err := checkVersion(said); (err == nil) != supported {
			t.Errorf("%s gives %v", said, err)
		}
	}
}
