// Package redfish switches machines through their management controllers, by DMTF's Redfish (DSP0266, and the schema
// ComputerSystem). It sends only the reset types GracefulShutdown and On.
package redfish

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/ebbgate/ebbgate/internal/base/textfile"
)

const (
	systemsPath  = "/redfish/v1/Systems"
	maxBodyBytes = 4 << 20
	shutDown     = "GracefulShutdown"
	powerOn      = "On"
)

// Machine is one management controller.
type Machine struct {
	// URL is that of the machine's ComputerSystem, or has no path if the controller has only one.
	URL                    *url.URL
	Username, PasswordFile string
	Transport              http.RoundTripper
}

// Machines is a powerhook.Switch.
type Machines map[string]Machine

// system is what is read of a ComputerSystem.
type system struct {
	PowerState, HostName, SerialNumber string
	Actions                            struct {
		Reset struct {
			Target  string   `json:"target"`
			Allowed []string `json:"ResetType@Redfish.AllowableValues"`
			Info    string   `json:"@Redfish.ActionInfo"`
		} `json:"#ComputerSystem.Reset"`
	}
}

// Powered counts PoweringOn, PoweringOff and Paused as powered.
func (ms Machines) Powered(ctx context.Context, name string) (bool, error) {
	_, found, err := ms.read(ctx, name)
	if err == nil && !slices.Contains([]string{"On", "Off", "PoweringOn", "PoweringOff", "Paused"}, found.PowerState) {
		err = fmt.Errorf("its PowerState is %.40q", found.PowerState)
	}
	return found.PowerState != "Off", err
}

// ShutDown refuses a machine whose controller says that it could not switch it on again.
func (ms Machines) ShutDown(ctx context.Context, name string) error {
	m, found, err := ms.read(ctx, name)
	if err == nil {
		err = m.checkResets(ctx, found)
	}
	// Some controllers shut down by pressing the power button, which would start a machine that is off.
	if err != nil || found.PowerState == "Off" || found.PowerState == "PoweringOff" {
		return err
	}
	return m.reset(ctx, found, shutDown)
}

// PowerOn does nothing to a machine that is on or starting.
func (ms Machines) PowerOn(ctx context.Context, name string) error {
	m, found, err := ms.read(ctx, name)
	if err != nil || found.PowerState == "On" || found.PowerState == "PoweringOn" {
		return err
	}
	return m.reset(ctx, found, powerOn)
}

// Check switches nothing. It describes the machine, so that a wrong url can be seen, or says why the machine could not rest.
func (ms Machines) Check(ctx context.Context, name string) (description string, err error) {
	m, found, err := ms.read(ctx, name)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("%.20s, host name %.80q, serial number %.80q", found.PowerState, found.HostName, found.SerialNumber), m.checkResets(ctx, found)
}

func (ms Machines) read(ctx context.Context, name string) (m Machine, found system, err error) {
	m, known := ms[name]
	if !known {
		return m, found, errors.New("it is not in the hook's file")
	}
	path := m.URL.EscapedPath()
	if path == "" || path == "/" {
		if path, err = m.onlySystem(ctx); err != nil {
			return m, found, err
		}
	}
	err = m.do(ctx, http.MethodGet, path, nil, &found)
	return m, found, err
}

// onlySystem does not guess among several, one of which may be only a machine's board of accelerators.
func (m Machine) onlySystem(ctx context.Context) (path string, err error) {
	var systems struct {
		Members []struct {
			Path string `json:"@odata.id"`
		}
	}
	if err := m.do(ctx, http.MethodGet, systemsPath, nil, &systems); err != nil {
		return "", err
	}
	if len(systems.Members) != 1 {
		return "", fmt.Errorf("its controller has %d systems, %.200v: put the host's path in its url", len(systems.Members), systems.Members)
	}
	return systems.Members[0].Path, nil
}

// checkResets passes a system that does not say which reset types it has, since the standard lets it keep silent.
func (m Machine) checkResets(ctx context.Context, found system) error {
	action := found.Actions.Reset
	if action.Target == "" {
		return errors.New("it has no action ComputerSystem.Reset: its url must be that of a system, such as /redfish/v1/Systems/1")
	}
	if action.Allowed == nil && action.Info != "" {
		var info struct {
			Parameters []struct {
				Name            string
				AllowableValues []string
			}
		}
		if err := m.do(ctx, http.MethodGet, action.Info, nil, &info); err != nil {
			return err
		}
		for _, parameter := range info.Parameters {
			if parameter.Name == "ResetType" {
				action.Allowed = parameter.AllowableValues
			}
		}
	}
	for _, needed := range []string{shutDown, powerOn} {
		if action.Allowed != nil && !slices.Contains(action.Allowed, needed) {
			return fmt.Errorf("it lacks the reset type %s", needed)
		}
	}
	return nil
}

func (m Machine) reset(ctx context.Context, found system, resetType string) error {
	return m.do(ctx, http.MethodPost, found.Actions.Reset.Target, fmt.Appendf(nil, `{"ResetType":%q}`, resetType), nil)
}

// do sends the password to the machine's own controller alone, whatever links and redirects that gives.
func (m Machine) do(ctx context.Context, method, link string, body []byte, into any) error {
	target, err := m.URL.Parse(link)
	if err != nil || link == "" || !m.serves(target) {
		return fmt.Errorf("its controller gives the link %.100q, which is not one of its own", link)
	}
	password, err := textfile.ReadSecret(m.PasswordFile)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, method, target.String(), bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.SetBasicAuth(m.Username, password)
	request.Header.Set("Accept", "application/json")
	request.Header.Set("OData-Version", "4.0")
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	client := http.Client{Transport: m.Transport, CheckRedirect: func(next *http.Request, earlier []*http.Request) error {
		if !m.serves(next.URL) || next.Method != method || len(earlier) > 3 {
			return http.ErrUseLastResponse
		}
		return nil
	}}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, maxBodyBytes))
	switch {
	case response.StatusCode/100 != 2:
		return fmt.Errorf("%s %s: %s", method, target.Path, refusalIn(response.StatusCode, text))
	case into == nil || err != nil:
		return err
	case json.Unmarshal(text, into) != nil:
		return fmt.Errorf("%s %s: the reply is not Redfish's JSON", method, target.Path)
	}
	return nil
}

func (m Machine) serves(target *url.URL) bool {
	return target.Scheme == m.URL.Scheme && target.Host == m.URL.Host
}

// refusalIn gives a status with the message of Redfish's error body, if there is one.
func refusalIn(status int, body []byte) string {
	var refusal struct {
		Error struct {
			Message string
			More    []struct{ Message string } `json:"@Message.ExtendedInfo"`
		}
	}
	_ = json.Unmarshal(body, &refusal) // The status is enough.
	message := refusal.Error.Message
	if more := refusal.Error.More; len(more) > 0 {
		message = cmp.Or(more[0].Message, message)
	}
	return strings.TrimSpace(fmt.Sprintf("%d %s. %.200s", status, http.StatusText(status), message))
}
