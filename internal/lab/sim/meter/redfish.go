package meter

import (
	"encoding/json"
	"io"
	"net/http"
	"net/url"

	"github.com/ebbgate/ebbgate/internal/lab/sim/knobs"
	"github.com/ebbgate/ebbgate/internal/lab/sim/switchboard"
)

// Each switch is also a ComputerSystem of DMTF's Redfish, so that a real power hook can work it. It asks for no password.
// It keeps no time to wake: that is the hook's work.

const (
	systemsPath = "/redfish/v1/Systems/"
	resetPath   = "/Actions/ComputerSystem.Reset"
)

// SystemURL is the Redfish system of a machine of the facility at base.
func SystemURL(base, machine string) string {
	return knobs.Join(base, systemsPath[1:]+url.PathEscape(machine))
}

func (m *Meter) buildRedfish() {
	m.HandleFunc("GET "+systemsPath+"{machine}", m.serveSwitch(func(w http.ResponseWriter, r *http.Request, switched *machine) {
		state := "Off"
		m.withSwitches(func(float64) {
			if m.switches.Read(switched.number).Powered {
				state = "On"
			}
		})
		writeJSON(w, map[string]any{
			"@odata.id": r.URL.Path, "@odata.type": "#ComputerSystem.v1_20_0.ComputerSystem",
			"Id": r.PathValue("machine"), "Name": r.PathValue("machine"), "PowerState": state,
			"Actions": map[string]any{"#ComputerSystem.Reset": map[string]any{
				"target": r.URL.Path + resetPath, "ResetType@Redfish.AllowableValues": []string{"On", "GracefulShutdown"},
			}},
		})
	}))
	m.HandleFunc("POST "+systemsPath+"{machine}"+resetPath, m.serveSwitch(func(w http.ResponseWriter, r *http.Request, switched *machine) {
		var reset struct{ ResetType string }
		err := json.NewDecoder(io.LimitReader(r.Body, 1<<10)).Decode(&reset)
		if err != nil || reset.ResetType != "On" && reset.ResetType != "GracefulShutdown" {
			http.Error(w, `{"error": {"code": "Base.1.0.ActionParameterNotSupported", "message": "ResetType must be On or GracefulShutdown"}}`,
				http.StatusBadRequest)
			return
		}
		order := switchboard.Order{On: reset.ResetType == "On"}
		m.withSwitches(func(nowS float64) { m.switches.Switch(nowS, switched.number, order) })
		w.WriteHeader(http.StatusNoContent)
	}))
}
