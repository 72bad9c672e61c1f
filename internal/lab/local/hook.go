package local

import (
	"cmp"
	"crypto/rand"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/textfile"
	"github.com/ebbgate/ebbgate/internal/control/powerhook/redfish"
	"github.com/ebbgate/ebbgate/internal/lab/sim/meter"
)

// HookName is the name of the power hook's process.
const HookName = "hook"

const hookFile, hookTokenFile = "hook.yaml", "hook.token"

// addHook gives the site the real `ebbgate redfish-hook`, in front of the simulated facility's switches.
func (l *layout) addHook() {
	file := redfish.Config{
		TokenFile: hookTokenFile, Account: redfish.Account{Username: "ebbgate", PasswordFile: hookTokenFile}, Machines: map[string]redfish.Entry{},
	}
	// On separate hosts the hook runs beside the meter.
	facility := "http://127.0.0.1" + l.Meter.URL[strings.LastIndex(l.Meter.URL, ":"):]
	for _, m := range l.Machines {
		file.Machines[m.Gate.Name] = redfish.Entry{URL: meter.SystemURL(facility, m.Sim.Name)}
	}
	l.err = cmp.Or(l.err,
		os.WriteFile(filepath.Join(l.Dir, hookTokenFile), []byte(rand.Text()+"\n"), 0o600),
		textfile.WriteYAML(filepath.Join(l.Dir, hookFile), "Written by each start of this local cluster; edits are lost.", file))

	l.Hook = l.process("redfish-hook", HookName, runtime.GOMAXPROCS(0))
	l.Hook.args = append(l.Hook.args, filepath.Join(l.Dir, hookFile))
	l.Hook.flag("data-dir", l.DataDir(l.Hook))
	l.Hook.flag("clock-scale", l.options.ClockScale)
	l.site.PowerHook = config.PowerHook{URL: l.Hook.URL, TokenFile: hookTokenFile, AllowPlainHTTP: l.spread != nil}
	if l.spread != nil {
		l.Hook.args = append(l.Hook.args, "--allow-plain-http")
	}
}
