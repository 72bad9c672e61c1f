package meter

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/internal/lab/sim/facility"
	"github.com/ebbgate/ebbgate/internal/lab/sim/knobs"
)

func (m *Meter) routes() {
	m.HandleFunc("GET /power", m.serveKW(func() (float64, bool) { return m.meter.Read() }))
	m.HandleFunc("GET /truth", m.serveKW(func() (float64, bool) { return m.last.TrueKW, true }))
	m.HandleFunc("GET /feeds/{feed}/power", m.serveFeed)
	m.Handle("POST /machines", machineStreams{&m.mu, m.machine})
	m.HandleFunc("POST /gathered", m.serveGathered)
	m.Handle("POST /settle", knobs.Handler(m.settle))
	m.Handle("POST /fault", knobs.Handler(m.inject))
	m.Handle("POST /power-off", knobs.Handler(m.powerOff))
}

func (m *Meter) serveKW(read func() (float64, bool)) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		m.mu.Lock()
		err := m.ready()
		kw, ok := read()
		m.mu.Unlock()
		if err == nil && !ok {
			err = errors.New("the meter has no reading")
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		if math.IsNaN(kw) {
			fmt.Fprintln(w, `{"kw": "NaN"}`)
			return
		}
		fmt.Fprintf(w, "{\"kw\": %.4f}\n", kw)
	}
}

// machineStreams serves what machines Push.
type machineStreams struct {
	mu *sync.Mutex
	// machine is called with mu held.
	machine func(Hello) *pushed
}

// ServeHTTP reads a Hello and then a PoolW a line, for as long as the machine lives.
func (s machineStreams) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	_ = http.NewResponseController(w).SetReadDeadline(time.Time{}) // the body trickles in for as long as the machine runs
	lines := bufio.NewScanner(r.Body)
	var hello Hello
	if !lines.Scan() || json.Unmarshal(lines.Bytes(), &hello) != nil || hello.Name == "" {
		http.Error(w, "the first line must name the machine", http.StatusBadRequest)
		return
	}
	s.mu.Lock()
	machine := s.machine(hello)
	stream := machine.stream + 1
	machine.Hello, machine.Killed, machine.stream = hello, false, stream
	s.mu.Unlock()
	update := func(change func()) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if machine.stream == stream {
			change()
		}
	}
	for lines.Scan() {
		var poolW PoolW
		if json.Unmarshal(lines.Bytes(), &poolW) != nil {
			break
		}
		update(func() { machine.PoolW = poolW })
	}
	// The kernel closes a killed process's sockets. A cut-off machine's only time out.
	if network, ok := errors.AsType[net.Error](lines.Err()); !ok || !network.Timeout() {
		update(func() { machine.Killed = true })
	}
}

func (m *Meter) settle(struct{}) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.facility = nil
	return nil
}

func (m *Meter) inject(call facility.Disturbance) error {
	if err := call.Validate(); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.meter.Disturbance = call
	return nil
}

type powerOffCall struct {
	Machine string `json:"machine"`
}

func (m *Meter) powerOff(call powerOffCall) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	machine := m.machines[call.Machine]
	if machine == nil {
		return fmt.Errorf("no machine named %q has joined", call.Machine)
	}
	machine.Killed = true
	machine.stream++
	return nil
}
