package api_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func (s site) schedule(id string, in time.Duration, more string) int {
	startAt := time.Now().Add(in).UTC().Format(time.RFC3339)
	code, _ := s.call(s.followers[0], "POST /v1/curtailments",
		fmt.Sprintf(`{"id": %q, "cut_kw": 5, "for_s": 60, "alongside": true, "start_at": %q%s}`, id, startAt, more))
	return code
}

func TestAChangeIsRefusedOnceWhatWasShownNoLongerHolds(t *testing.T) {
	for name, meanwhile := range map[string]func(s site){
		"one is released": func(s site) { s.call(s.leader, "DELETE /v1/curtailments/running", "") },
		"one is given":    func(s site) { s.schedule("new", time.Hour, "") },
		"one starts":      func(site) { time.Sleep(31 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(t *testing.T, s site) {
				shown := func() string {
					_, list := s.call(s.followers[0], "GET /v1/curtailments", "")
					return fmt.Sprint("?situation=", list["situation"])
				}
				s.schedule("running", 0, "")
				s.schedule("soon", 30*time.Second, "")
				old := shown()
				meanwhile(s)
				before := s.taken()
				for _, route := range []string{"DELETE /v1/curtailments/soon", "POST /v1/curtailments"} {
					code, reply := s.call(s.followers[0], route+old, cutA)
					assert.Equal(t, http.StatusConflict, code, "%v", reply)
				}
				require.Equal(t, before, s.taken())

				fresh := shown()
				for _, want := range []int{http.StatusCreated, http.StatusOK} {
					code, _ := s.call(s.followers[0], "POST /v1/curtailments"+fresh, cutA)
					assert.Equal(t, want, code)
				}
			})
		})
	}
}

func TestAChangeIsRefusedAfterItsTime(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		for before, want := range map[string]int{"2000-01-01T00:00:00Z": 409, "tomorrow": 400} {
			code, _ := s.call(s.leader, "POST /v1/curtailments?before="+before, cutA)
			assert.Equal(t, want, code, before)
		}
		code, _ := s.call(s.leader, "POST /v1/curtailments?before=2000-01-01T01:00:00Z", cutA)
		assert.Equal(t, http.StatusCreated, code)
	})
}

func TestACutIsPostponedOnlyOnce(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		s.schedule("first", time.Hour, "")
		assert.Equal(t, http.StatusCreated, s.schedule("mine", 2*time.Hour, `, "replaces": "first"`))
		assert.Equal(t, http.StatusConflict, s.schedule("yours", 3*time.Hour, `, "replaces": "first"`))
		assert.Equal(t, []string{"first replaced", "mine scheduled"}, s.taken())
	})
}
