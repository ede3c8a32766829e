package pgwire

import (
	"bytes"
	"encoding/binary"
	"maps"
	"testing"
)

func startup(version uint32, body string) []byte {
	return append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(PacketHeadBytes+len(body))), version), body...)
}

func TestStartupKeepsItsOrderAndVersionAndTheLastOfEachValue(t *testing.T) {
	const future = 3<<16 | 9999
	parameters, judged, err := ReadStartup(startup(future, "user\x00a\x00TimeZone\x00UTC\x00options\x00\x00user\x00b\x00timezone\x00Japan\x00\x00"), Durably)
	if err != nil {
		t.Fatal(err)
	}
	if want := startup(future, "TimeZone\x00UTC\x00options\x00-c synchronous_commit=on \x00user\x00b\x00timezone\x00Japan\x00\x00"); !bytes.Equal(judged, want) {
		t.Errorf("the server would get %q", judged)
	}
	if !maps.Equal(parameters, map[string]string{"user": "b", "TimeZone": "UTC", "timezone": "Japan", "options": ""}) {
		t.Errorf("the parameters are %q", parameters)
	}
	for _, body := range []string{"", "user", "user\x00a\x00", "user\x00\x00", "user\x00a\x00\x00more", "\x00a\x00user\x00b\x00\x00"} {
		if _, _, err := ReadStartup(startup(3<<16, body), Durably); err == nil {
			t.Errorf("%q was accepted", body)
		}
	}
	if _, _, err := ReadStartup(startup(2<<16, "\x00"), Durably); err == nil {
		t.Error("version 2 was accepted")
	}
}
