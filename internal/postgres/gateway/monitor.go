package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"math"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/net/netutil"
)

const (
	maxMonitorConnections = 64
	monitorTimeout        = 10 * time.Second
)

// meters name no shard, role or client, since anyone who can reach the monitor may read them.
type meters struct {
	registry        *prometheus.Registry
	logins          prometheus.Counter
	refusals, moves *prometheus.CounterVec
}

func (g *gateway) newMeters() meters {
	const prefix = "cellmend_gateway_"
	m := meters{registry: prometheus.NewRegistry()}
	m.registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	add := promauto.With(m.registry)
	gauge := func(name, help string, value func() float64) {
		add.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, value)
	}
	gauge("sessions", "Open sessions, those that wait included.", func() float64 { return float64(g.places.count().sessions) })
	gauge("waiting_sessions", "Sessions that no replica has taken yet.", func() float64 { return float64(g.places.count().waiting) })
	gauge("pooled_sessions", "Sessions that share links to their replicas.", func() float64 { return float64(g.places.count().pooled) })
	gauge("pooled_links", "Connections to replicas for pooled sessions.", func() float64 { return float64(g.places.count().links) })
	gauge("waiting_requests", "Pooled sessions that wait for a link.", func() (waiting float64) {
		g.eachLane(func(n *lane) { waiting += float64(n.queue.Len()) })
		return waiting
	})
	gauge("spare_links", "Connections to replicas that are kept for later sessions.", func() float64 { return float64(g.finder.Spares()) })
	gauge("max_sessions", "The most sessions that it takes.", func() float64 { return float64(g.places.count().limit) })
	gauge("certificate_seconds_left", "Time until the certificate that clients are shown runs out.", func() float64 {
		cert, err := g.TLS.GetCertificate(new(tls.ClientHelloInfo))
		if err != nil {
			return math.NaN()
		}
		return time.Until(cert.Leaf.NotAfter).Seconds()
	})
	m.logins = add.NewCounter(prometheus.CounterOpts{Name: prefix + "logins_total", Help: "Sessions that have logged in."})
	m.refusals = add.NewCounterVec(prometheus.CounterOpts{
		Name: prefix + "refusals_total", Help: "Clients that it or a replica has refused, by SQLSTATE.",
	}, []string{"code"})
	m.moves = add.NewCounterVec(prometheus.CounterOpts{
		Name: prefix + "moves_total", Help: "Sessions that lost their primary between transactions, by whether they moved or ended.",
	}, []string{"outcome"})
	return m
}

// serveHealth says whether a new client should come here. No shard's state counts, since every gateway would give the same answer.
func (g *gateway) serveHealth(w http.ResponseWriter, _ *http.Request) {
	switch c := g.places.count(); {
	case c.draining:
		http.Error(w, "draining", http.StatusServiceUnavailable)
	case c.sessions >= c.limit:
		http.Error(w, "full", http.StatusServiceUnavailable)
	default:
		_, _ = fmt.Fprintln(w, "ok") // the checker may have left
	}
}

// serveMonitor returns once ctx has ended.
func (g *gateway) serveMonitor(ctx context.Context) {
	routes := http.NewServeMux()
	routes.HandleFunc("GET /healthz", g.serveHealth)
	routes.Handle("GET /metrics", promhttp.HandlerFor(g.meters.registry, promhttp.HandlerOpts{}))
	server := &http.Server{Handler: routes, ReadTimeout: monitorTimeout, WriteTimeout: monitorTimeout}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if err := server.Serve(netutil.LimitListener(g.Monitor, maxMonitorConnections)); ctx.Err() == nil {
		g.Log.Error("the health check and the metrics are no longer served", "error", err)
	}
}
