package redfish

import (
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/hook"
)

// bmc is a management controller, after DMTF's schemas ComputerSystem, Resource and ActionInfo. Its reset's target is not at
// the usual path, and it refuses a reset that would change nothing, as the standard allows.
type bmc struct {
	systems []string
	// allowed is nil if it does not list its reset types, and is listed in an ActionInfo if byInfo is set.
	allowed []string
	byInfo  bool
	target  string

	mu     sync.Mutex
	state  string
	resets []string
}

func (b *bmc) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	b.mu.Lock()
	defer b.mu.Unlock()
	refuse := func(status int, message string) {
		w.WriteHeader(status)
		fmt.Fprintf(w, `{"error": {"code": "Base.1.8.GeneralError", "message": "See ExtendedInfo.", "@Message.ExtendedInfo": [{"Message": %q}]}}`, message)
	}
	type object = map[string]any
	var reply object
	switch user, password, _ := r.BasicAuth(); {
	case user != "ebbgate" || password != "pass word":
		refuse(http.StatusUnauthorized, "There is no valid session.")
	case r.URL.Path == "/redfish/v1/Systems":
		http.Redirect(w, r, "/redfish/v1/Systems/", http.StatusPermanentRedirect)
	case r.URL.Path == "/redfish/v1/Systems/":
		var members []object
		for _, id := range b.systems {
			members = append(members, object{"@odata.id": r.URL.Path + id})
		}
		reply = object{"Members": members, "Members@odata.count": len(members)}
	case r.URL.Path == "/redfish/v1/Systems/Host":
		action := object{"target": b.target}
		if b.byInfo {
			action["@Redfish.ActionInfo"] = "/redfish/v1/ResetInfo"
		} else if b.allowed != nil {
			action["ResetType@Redfish.AllowableValues"] = b.allowed
		}
		reply = object{"PowerState": b.state, "HostName": "gpu-1", "Actions": object{"#ComputerSystem.Reset": action}}
	case r.URL.Path == "/redfish/v1/ResetInfo":
		reply = object{"Parameters": []object{{"Name": "ResetType", "Required": true, "AllowableValues": b.allowed}}}
	case r.URL.Path == "/redfish/v1/Reset" && r.Method == http.MethodPost && r.Header.Get("Content-Type") == "application/json":
		var reset struct{ ResetType string }
		_ = json.NewDecoder(r.Body).Decode(&reset)
		b.resets = append(b.resets, reset.ResetType)
		next, valid := map[[2]string]string{{"On", "GracefulShutdown"}: "PoweringOff", {"Off", "On"}: "PoweringOn"}[[2]string{b.state, reset.ResetType}]
		if !valid {
			refuse(http.StatusConflict, "The system is busy.")
			return
		}
		b.state = next
		w.WriteHeader(http.StatusNoContent)
	default:
		refuse(http.StatusNotFound, "The resource was not found.")
	}
	if reply != nil {
		_ = json.NewEncoder(w).Encode(reply)
	}
}

func (b *bmc) reach(state string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.state = state
}

func newBMC() *bmc {
	return &bmc{systems: []string{"Host"}, allowed: []string{"On", "ForceOff", "GracefulShutdown"}, target: "/redfish/v1/Reset", state: "On"}
}

const head = "token_file: token\nusername: ebbgate\npassword_file: password\nca_file: ca.pem\n"

// load serves a controller over TLS, and loads a hook's file in which URL stands for it.
func load(t *testing.T, b *bmc, text string) (*Config, Machines, error) {
	server := httptest.NewUnstartedServer(b)
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	t.Cleanup(server.Close)
	dir := t.TempDir()
	for name, contents := range map[string]string{
		"hook.yaml": strings.ReplaceAll(text, "URL", server.URL), "password": "pass word\n", "wrong": "guess",
		"ca.pem": string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})),
	} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(contents), 0o600))
	}
	return Load(filepath.Join(dir, "hook.yaml"))
}

func TestARestSendsOneGracefulShutdownAndOneOn(t *testing.T) {
	for name, change := range map[string]func(*bmc){
		"listed": func(*bmc) {}, "in an ActionInfo": func(b *bmc) { b.byInfo = true }, "not listed": func(b *bmc) { b.allowed = nil },
	} {
		t.Run(name, func(t *testing.T) {
			b, ctx := newBMC(), t.Context()
			change(b)
			_, machines, err := load(t, b, head+"machines: {gpu-1: {url: URL}}")
			require.NoError(t, err)
			powered := func() bool {
				on, err := machines.Powered(ctx, "gpu-1")
				require.NoError(t, err)
				return on
			}
			description, err := machines.Check(ctx, "gpu-1")
			require.NoError(t, err)
			assert.Contains(t, description, `On, host name "gpu-1"`)
			for range 2 {
				require.NoError(t, machines.ShutDown(ctx, "gpu-1"))
			}
			assert.True(t, powered())
			b.reach("Off")
			assert.False(t, powered())
			require.NoError(t, machines.ShutDown(ctx, "gpu-1"))
			for range 2 {
				require.NoError(t, machines.PowerOn(ctx, "gpu-1"))
			}
			assert.True(t, powered())
			assert.Equal(t, []string{"GracefulShutdown", "On"}, b.resets)
		})
	}
}

func TestAMachineThatCannotRestSafelyIsLeftAlone(t *testing.T) {
	for want, test := range map[string]struct {
		change func(*bmc)
		text   string
	}{
		"lacks the reset type GracefulShutdown": {change: func(b *bmc) { b.allowed = []string{"On", "ForceOff"} }},
		"lacks the reset type On":               {change: func(b *bmc) { b.allowed, b.byInfo = []string{"GracefulShutdown"}, true }},
		"has 2 systems":                         {change: func(b *bmc) { b.systems = []string{"Baseboard", "Host"} }},
		"not one of its own":                    {change: func(b *bmc) { b.target = "//elsewhere.invalid/Reset" }},
		"has no action":                         {text: head + "machines: {gpu-1: {url: URL/redfish/v1/Systems/}}"},
		"404 Not Found. The resource was not":   {text: head + "machines: {gpu-1: {url: URL/redfish/v1/Systems/1}}"},
		"401 Unauthorized":                      {text: head + "machines: {gpu-1: {url: URL, password_file: wrong}}"},
		"certificate":                           {text: "token_file: t\nmachines: {gpu-1: {url: URL, username: u, password_file: password}}"},
	} {
		t.Run(want, func(t *testing.T) {
			b := newBMC()
			if test.change != nil {
				test.change(b)
				test.text = head + "machines: {gpu-1: {url: URL}}"
			}
			_, machines, err := load(t, b, test.text)
			require.NoError(t, err)
			require.ErrorContains(t, machines.ShutDown(t.Context(), "gpu-1"), want)
			assert.Empty(t, b.resets)
		})
	}
}

func TestAStateThatIsNotGivenIsNotTakenForOff(t *testing.T) {
	b := newBMC()
	b.state = ""
	_, machines, err := load(t, b, head+"machines: {gpu-1: {url: URL}}")
	require.NoError(t, err)
	_, err = machines.Powered(t.Context(), "gpu-1")
	assert.ErrorContains(t, err, `PowerState is ""`)
}

func TestTheHooksFile(t *testing.T) {
	for text, want := range map[string]string{
		head: "machines: is empty",
		head + "machines: {a: {url: http://bmc.invalid}}":           "machines.a: url must start with https://",
		head + "machines: {a: {url: 'https://u:p@bmc.invalid'}}":    "hold no password",
		head + "machines: {a: {url: URL}, b: {url: URL}}":           "machines.b: has the url of a",
		head + "machines: {a: {url: URL, password_file: absent}}":   "absent",
		head + "most_off_share: 90\nmachines: {a: {url: URL}}":      "most_off_share: must be from 0 to 1",
		head + "wakes_per_minute: 0\nmachines: {a: {url: URL}}":     "wakes_per_minute",
		head + "password: secret\nmachines: {a: {url: URL}}":        "password",
		"token_file: token\nmachines: {a: {url: URL, username: u}}": "needs a username and a password_file",
	} {
		_, _, err := load(t, newBMC(), text)
		assert.ErrorContains(t, err, want, text)
	}
	var many strings.Builder
	for i := range 20 {
		fmt.Fprintf(&many, "  m%d: {url: URL/%[1]d}\n", i)
	}
	file, _, err := load(t, newBMC(), head+"machines:\n"+many.String())
	require.NoError(t, err)
	assert.Equal(t, hook.Limits{WakesPerMinute: 4, MostOff: 18}, file.Limits())
}
