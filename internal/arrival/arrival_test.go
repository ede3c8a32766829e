package arrival

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func arrive(m *Meter) (c *Client, far net.Conn) {
	near, far := net.Pipe()
	return m.Arrive(near), far
}

func TestAPortIsJudgedByTheFateOfItsNewClients(t *testing.T) {
	after := func(wait time.Duration, fate func(*Client)) func(*Client, net.Conn, int) {
		return func(c *Client, _ net.Conn, _ int) { time.Sleep(wait); fate(c) }
	}
	for name, test := range map[string]struct {
		login func(c *Client, far net.Conn, nth int)
		worst Verdict
	}{
		"quick":                        {after(time.Second, (*Client).Admit), Open},
		"slow":                         {after(2*time.Second, (*Client).Admit), Late},
		"crawling":                     {after(9*time.Second, (*Client).Admit), Shut},
		"timing out":                   {after(1900*time.Millisecond, (*Client).Leave), Shut},
		"impatient":                    {after(time.Second, (*Client).GiveUp), Late},
		"impatient after the password": {func(c *Client, _ net.Conn, _ int) { c.Proving(); time.Sleep(time.Second) }, Late},
		"refused after a short delay": {func(c *Client, far net.Conn, _ int) {
			c.Proving()
			time.Sleep(time.Second)
			go func() { _, _ = far.Read([]byte{0}) }()
			_, _ = c.Write([]byte{0})
		}, Open},
		"leaving at once":    {after(0, (*Client).GiveUp), Open},
		"all refused":        {after(0, (*Client).Refuse), Shut},
		"half refused":       {func(c *Client, _ net.Conn, nth int) { []func(){c.Admit, c.Refuse}[nth%2]() }, Overloaded},
		"with no connection": {func(c *Client, _ net.Conn, _ int) { c.meter.Note(Full) }, Full},
		"slow at many steps": {func(c *Client, _ net.Conn, _ int) {
			for range 8 {
				c.Resume()
				time.Sleep(500 * time.Millisecond)
				c.Pause()
			}
			c.Admit()
		}, Shut},
		"delayed for wrong passwords": {func(c *Client, _ net.Conn, _ int) { c.Proving(); time.Sleep(9 * time.Second) }, Late},
		"crawling after the password": {func(c *Client, _ net.Conn, _ int) { c.Proving(); time.Sleep(4 * time.Second); c.Admit() }, Shut},
		"strangers that dawdle": {func(c *Client, far net.Conn, _ int) {
			time.AfterFunc(4*time.Second, func() { _, _ = far.Write([]byte{0}) })
			time.AfterFunc(9*time.Second, func() { _ = far.Close() })
			_, _ = io.Copy(c, c)
		}, Open},
		"strangers that chatter": {func(c *Client, far net.Conn, _ int) {
			go func() { _, _ = far.Write(make([]byte, 900)) }()
			for range 900 {
				_, _ = c.Read([]byte{0})
				time.Sleep(10 * time.Millisecond)
			}
		}, Open},
	} {
		synctest.Test(t, func(t *testing.T) {
			var told atomic.Int32
			m, worst := new(Meter), Open
			m.Changed = func() { told.Store(int32(m.Verdict())) }
			for nth := range 15 {
				go func() {
					c, far := arrive(m)
					defer c.Leave()
					test.login(c, far, nth)
				}()
				time.Sleep(370 * time.Millisecond)
				synctest.Wait()
				worst = max(worst, m.Verdict())
			}
			if worst != test.worst || Verdict(told.Load()) != worst {
				t.Errorf("%s: the worst verdict was %d, and the last that was told %d, not %d", name, worst, told.Load(), test.worst)
			}
			if time.Sleep(10*time.Second + remembered); told.Load() != int32(Open) || m.overdue+m.lost != 0 {
				t.Errorf("%s: with no client left, the verdict is %d", name, told.Load())
			}
		})
	}
}

func TestOnePauseShutsNoPortAndOneClientOpensIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := new(Meter)
		for _, want := range []Verdict{Late, Shut} {
			for range 10 {
				c, _ := arrive(m)
				defer c.Leave()
			}
			if time.Sleep(10 * time.Second); m.Verdict() != want {
				t.Errorf("the verdict is %d, not %d", m.Verdict(), want)
			}
		}
		c, _ := arrive(m)
		if c.Admit(); m.Verdict() != Late {
			t.Errorf("once a client has got in, the verdict is %d", m.Verdict())
		}
	})
}

func TestASlowLoginIsNotHeldAgainstThePortWhenItsSessionIsFirstUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m Meter
		var pool [6]*Client
		for i := range pool {
			pool[i], _ = arrive(&m)
			pool[i].Proving()
			time.AfterFunc(2*lostAfter, pool[i].LoggedIn)
		}
		time.Sleep(time.Hour)
		for _, c := range pool {
			if c.Admit(); m.Verdict() != Open {
				t.Fatalf("the verdict is %d", m.Verdict())
			}
			time.Sleep(shutAfter)
		}
	})
}

func TestTimeInTheKernelsQueuesCounts(t *testing.T) {
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer listener.Close()
	var unread, unaccepted Meter
	accept := func(m *Meter) *Client {
		conn, err := listener.Accept()
		must(err)
		c := m.Arrive(conn)
		t.Cleanup(func() { c.Leave(); _ = c.Close() })
		return c
	}
	for range 2 {
		far, err := net.Dial("tcp", listener.Addr().String())
		must(err)
		defer far.Close()
		_, err = far.Write([]byte{0})
		must(err)
	}
	first := accept(&unread)
	first.Pause()
	time.Sleep(lateAfter + 100*time.Millisecond)
	_, err = first.Read([]byte{0})
	must(err)
	if accept(&unaccepted); unread.Verdict() != Late || unaccepted.Verdict() != Late {
		t.Errorf("the verdicts are %d for bytes that lay unread, and %d for a late accept", unread.Verdict(), unaccepted.Verdict())
	}
}

func TestAClientThatHungUpBeforeItsAnswerIsLate(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	far, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	_, _ = far.Write([]byte{0})
	_ = far.Close()
	near, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	_, _ = io.Copy(io.Discard, near) // until the hang-up has arrived
	synctest.Test(t, func(t *testing.T) {
		var m Meter
		c := m.Arrive(near)
		c.waited = 0 // however long the test itself took
		time.Sleep(time.Second)
		if c.Admit(); m.Verdict() != Late {
			t.Errorf("the verdict is %d", m.Verdict())
		}
	})
}
