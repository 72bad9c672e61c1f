package config

import (
	"crypto/sha256"
	"encoding/hex"
	"reflect"
	"strings"

	"go.yaml.in/yaml/v3"
)

// digest is the same for files that differ only in comments, layout, or where a host keeps its secrets.
// It is taken before paths are resolved.
func (c *Config) digest() string {
	shared := *c
	shared.Certificates = ""
	shared.Credentials = ""
	shared.PublicTLS = PublicTLS{}
	shared.Grid.SecretFile = ""
	shared.Grid.CAFile = ""
	shared.PowerHook.TokenFile, shared.PowerHook.CAFile = "", ""
	shared.LatencyAllowance = Stating(c.Allowances())
	text, _ := yaml.Marshal(&shared) // what was read from YAML can be written as it
	sum := sha256.Sum256(text)
	return hex.EncodeToString(sum[:8])
}

// DifferingKeys names the top-level keys whose settings differ.
func DifferingKeys(a, b Config) (keys []string) {
	left, right := reflect.ValueOf(a), reflect.ValueOf(b)
	for i := range left.NumField() {
		key, _, _ := strings.Cut(left.Type().Field(i).Tag.Get("yaml"), ",")
		if key != "-" && key != "" && !reflect.DeepEqual(left.Field(i).Interface(), right.Field(i).Interface()) {
			keys = append(keys, key)
		}
	}
	return keys
}

// Membership has only the settings by which every role joins the site.
func (c *Config) Membership() Config {
	return Config{ClockScale: c.ClockScale, Certificates: c.Certificates, Controllers: c.Controllers, Relays: c.Relays}
}
