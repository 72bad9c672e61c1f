// Package setup writes a new site's files, and checks an existing site's.
package setup

import (
	"bytes"
	"cmp"
	_ "embed"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"text/template"

	"github.com/google/renameio/v2"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/textfile"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// The ports that a new site's controllers use.
const (
	apiPort  = "7400"
	raftPort = "7401"
	feedPort = "7402"
	peerPort = "7403"
)

//go:embed ebbgate.yaml.tmpl
var configText string

var configTemplate = template.Must(template.New("").Funcs(template.FuncMap{"quote": strconv.Quote, "json": asJSON}).Parse(configText))

// asJSON writes a name or a list on one line. JSON is YAML too.
func asJSON(value any) (string, error) {
	text, err := json.Marshal(value)
	return string(text), err
}

// Site is what must be known of a new site.
type Site struct {
	Dir             string
	ControllerHosts []string
	Models          config.Models
	Classes         config.Classes
	MeterURL        string
	BetweenCuts     fleet.BetweenCuts
	CommitmentKW    *float64
	// Location is empty for a site that is in no fleet.
	Location fleet.Location
	// Enrol adds a join token for gates, and one for routers.
	Enrol bool
}

// Create writes the config, the authority, the controllers' certificates and
// the credentials, and returns the operator's token. Bad settings write nothing.
func (s Site) Create() (operatorToken string, err error) {
	site := s.config()
	if err := site.Validate(); err != nil {
		return "", err
	}
	written := []string{config.FileName, site.Certificates, site.Credentials}
	if s.Enrol {
		written = append(written, gateJoinFile, routerJoinFile)
	}
	for _, name := range written {
		if _, err := os.Lstat(filepath.Join(s.Dir, name)); err == nil {
			return "", fmt.Errorf("%s already exists, and init never replaces a site's files", filepath.Join(s.Dir, name))
		}
	}
	var text bytes.Buffer
	if err := configTemplate.Execute(&text, site); err != nil {
		return "", err
	}
	authority, err := pki.CreateAuthority(filepath.Join(s.Dir, site.Certificates))
	if err != nil {
		return "", err
	}
	for _, controller := range site.Controllers {
		if _, err := authority.Issue(pki.Peer{Role: pki.Controller, Name: controller.Name}, pki.DefaultLifetime); err != nil {
			return "", err
		}
	}
	var joinKeys []auth.Key
	if s.Enrol {
		if joinKeys, err = writeJoinFiles(s.Dir, site.Certificates); err != nil {
			return "", err
		}
	}
	key, operatorToken := auth.NewKey("operator", auth.Command)
	if err := auth.WriteFile(filepath.Join(s.Dir, site.Credentials), append(joinKeys, key)...); err != nil {
		return "", err
	}
	return operatorToken, renameio.WriteFile(filepath.Join(s.Dir, config.FileName), textfile.Marked(text.Bytes()), 0o644)
}

func (s Site) config() *config.Config {
	site := config.Default()
	site.Format, site.Models, site.Meter.URL = config.Format, s.Models, s.MeterURL
	site.Classes, site.Commitment.KW = s.Classes, s.CommitmentKW
	site.BetweenCuts = cmp.Or(s.BetweenCuts, fleet.Ready)
	site.Name, site.Area = s.Location.Site, s.Location.Area
	for _, host := range s.ControllerHosts {
		controller := config.Controller{
			Name: host, Raft: net.JoinHostPort(host, raftPort), Feed: net.JoinHostPort(host, feedPort),
			URL: "http://" + net.JoinHostPort(host, apiPort),
		}
		if site.Name != "" {
			controller.Peer = net.JoinHostPort(host, peerPort)
		}
		site.Controllers = append(site.Controllers, controller)
	}
	return site
}
