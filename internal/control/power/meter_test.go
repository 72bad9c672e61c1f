package power

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/simonvetter/modbus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/config"
)

func serve(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func readOnce(t *testing.T, settings config.Meter) (float64, error) {
	meter, err := NewMeter(settings)
	require.NoError(t, err)
	defer meter.Close()
	return meter.Read(t.Context())
}

func TestMeterOverHTTP(t *testing.T) {
	const exporter = `# TYPE pdu_watts gauge
pdu_watts{hall="a",feed="1"} 1.5e6
pdu_watts{hall="a",feed="2"} 500000 1700000000000
pdu_watts{hall="b",feed="1"} 7
pdu_watts_limit{hall="a"} 9e9
`
	vector := func(series string) string {
		return `{"status":"success","data":{"resultType":"vector","result":[` + series + `]}}`
	}
	const one = `{"metric":{},"value":[1,"6.5"]}`
	for name, c := range map[string]struct {
		settings config.Meter
		reply    string
		kw       float64
		problem  string
	}{
		"json":            {reply: `{"kw": 6701.5}`, kw: 6701.5},
		"nested, quoted":  {settings: config.Meter{Field: "meters.1.p", Unit: "MW"}, reply: `{"meters":[{},{"p":"6.7"}]}`, kw: 6700},
		"scaled":          {settings: config.Meter{Scale: -0.1}, reply: `{"kw": -50}`, kw: 5},
		"null":            {reply: `{"kw": null}`, problem: `no number at "kw"`},
		"cut short":       {reply: `{"kw": 67`, problem: "not JSON"},
		"exporter":        {settings: config.Meter{Metric: "pdu_watts", Labels: map[string]string{"hall": "a"}, Unit: "W"}, reply: exporter, kw: 2000},
		"no such label":   {settings: config.Meter{Metric: "pdu_watts", Labels: map[string]string{"hall": "c"}}, reply: exporter, problem: "no series of pdu_watts"},
		"no such metric":  {settings: config.Meter{Metric: "pdu"}, reply: exporter, problem: "no metric pdu"},
		"query":           {settings: config.Meter{Query: "sum(p)"}, reply: vector(one), kw: 6.5},
		"scalar query":    {settings: config.Meter{Query: "1"}, reply: `{"status":"success","data":{"resultType":"scalar","result":[1,"3"]}}`, kw: 3},
		"query, no data":  {settings: config.Meter{Query: "p"}, reply: vector(""), problem: "gave 0 series"},
		"query, huge":     {settings: config.Meter{Query: "p"}, reply: vector(one + strings.Repeat(" ", maxReplyBytes)), problem: "over 16 MB"},
		"query, too many": {settings: config.Meter{Query: "p"}, reply: vector(one + "," + one), problem: "gave 2 series"},
	} {
		t.Run(name, func(t *testing.T) {
			c.settings.URL = serve(t, func(w http.ResponseWriter, r *http.Request) {
				assert.Equal(t, c.settings.Query, r.FormValue("query"))
				fmt.Fprint(w, c.reply)
			})
			kw, err := readOnce(t, c.settings)
			if c.problem != "" {
				require.ErrorContains(t, err, c.problem)
				return
			}
			require.NoError(t, err)
			assert.InDelta(t, c.kw, kw, 1e-6)
		})
	}
}

func TestAMissingFeederIsNotACut(t *testing.T) {
	const first, second = "kw{feeder=\"1\"} 3000\n", "kw{feeder=\"2\"} 4000\n"
	pages := make(chan string, 1)
	meter, err := NewMeter(config.Meter{Metric: "kw", URL: serve(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, <-pages) })})
	require.NoError(t, err)
	defer meter.Close()
	for range 2 {
		pages <- first + second
		kw, err := meter.Read(t.Context())
		require.NoError(t, err)
		assert.InDelta(t, 7000, kw, 1e-6)
		pages <- first
		_, err = meter.Read(t.Context())
		assert.ErrorContains(t, err, "only 1 of its 2 series")
	}
}

func TestMeterErrorsHoldNoSecret(t *testing.T) {
	url := serve(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	_, err := readOnce(t, config.Meter{URL: url + "/?token=hunter2"})
	require.Error(t, err)
	assert.NotContains(t, err.Error(), "hunter2")
}

// registers is a Modbus meter with unit ID 7. Its input registers hold the holding ones plus 1.
type registers struct {
	modbus.RequestHandler
	words []uint16
}

func (r registers) HandleHoldingRegisters(request *modbus.HoldingRegistersRequest) ([]uint16, error) {
	if request.UnitId != 7 || int(request.Addr+request.Quantity) > len(r.words) {
		return nil, modbus.ErrIllegalDataAddress
	}
	return r.words[request.Addr:][:request.Quantity], nil
}

func (r registers) HandleInputRegisters(request *modbus.InputRegistersRequest) ([]uint16, error) {
	return []uint16{r.words[request.Addr] + 1}, nil
}

func TestMeterOverModbus(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address := listener.Addr().String()
	listener.Close()
	high, low := uint16(math.Float32bits(6701.5)>>16), uint16(math.Float32bits(6701.5))
	server, err := modbus.NewServer(&modbus.ServerConfiguration{URL: "tcp://" + address},
		registers{words: []uint16{high, low, high, 0xffff, 0xfffe, 0x4059, 0, 0, 0}})
	require.NoError(t, err)
	require.NoError(t, server.Start())
	defer func() { assert.NoError(t, server.Stop()) }()

	read := func(at config.Modbus) (float64, error) {
		at.Address, at.UnitID = address, new(uint8(7))
		return readOnce(t, config.Meter{Modbus: &at})
	}
	for at, want := range map[config.Modbus]float64{
		{Encoding: "float32"}: 6701.5,
		{Encoding: "float32", Register: 1, LowWordFirst: true}: 6701.5,
		{Encoding: "float64", Register: 5}:                     100,
		{Encoding: "int16", Register: 3}:                       -1,
		{Encoding: "uint16", Register: 3}:                      65535,
		{Encoding: "int32", Register: 3}:                       -2,
		{Encoding: "uint32", Register: 3}:                      0xfffffffe,
		{Encoding: "uint16", Register: 6, Input: true}:         1,
	} {
		kw, err := read(at)
		require.NoError(t, err)
		assert.Equal(t, want, kw, "%+v", at)
	}
	_, err = read(config.Modbus{Encoding: "float32", Register: 400})
	assert.ErrorContains(t, err, "register 400: illegal data address")
}

func TestSamplesFollowTheMetersOwnRefresh(t *testing.T) {
	sampledAt := func(reading func(atS float64) float64) (times []float64) {
		edges := sampler{polledKW: reading(0)}
		for poll := 1; poll <= 25; poll++ {
			if atS := float64(poll) / 5; edges.take(atS, reading(atS)) {
				times = append(times, atS)
			}
		}
		return times
	}
	assert.Equal(t, []float64{1.4, 2.4, 3.4, 4.4}, sampledAt(func(atS float64) float64 { return math.Floor(atS - 0.3) }), "once a second")
	assert.Equal(t, []float64{0.8, 1.6, 2.4, 3.2, 4, 4.8}, sampledAt(func(atS float64) float64 { return atS }), "fast")
	assert.Equal(t, []float64{1.4, 2.8, 4.2}, sampledAt(func(float64) float64 { return 1 }), "frozen")
}

func TestMeterGivesNoSamplesWhileItFails(t *testing.T) {
	var polls atomic.Int64
	meter, err := NewMeter(config.Meter{URL: serve(t, func(w http.ResponseWriter, _ *http.Request) {
		if polls.Add(1) <= 10 {
			w.WriteHeader(http.StatusServiceUnavailable)
			fmt.Fprint(w, `{"kw": 0}`)
			return
		}
		fmt.Fprint(w, `{"kw": 42}`)
	})})
	require.NoError(t, err)
	ctx, stop := context.WithTimeout(t.Context(), 20*time.Second)
	defer stop()
	var samples []float64
	meter.Run(ctx, clock.New(50), slog.New(slog.DiscardHandler), func(kw float64) { samples = append(samples, kw); stop() })
	assert.Equal(t, []float64{42}, samples)
}

func TestNotANumberIsPassedOnToBeNamed(t *testing.T) {
	kw, err := readOnce(t, config.Meter{URL: serve(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"kw": "NaN"}`) })})
	require.NoError(t, err)
	assert.True(t, math.IsNaN(kw))
}
