package setup

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/pki"
)

// The environment variables with which a node enrols.
const (
	TokenVariable = "EBBGATE_JOIN_TOKEN"
	PinVariable   = "EBBGATE_CA_PIN"
)

// The systemd units look for join tokens in these files, beside the config.
const gateJoinFile, routerJoinFile = "join.env", "router-join.env"

// JoinEnvironment is the text of such a file.
func JoinEnvironment(token string, pin pki.Pin) string {
	return fmt.Sprintf("%s=%s\n%s=%s\n", TokenVariable, token, PinVariable, pin)
}

// writeJoinFiles makes a token for each role that enrols, and returns their entries for the credentials file.
func writeJoinFiles(dir, certificates string) (keys []auth.Key, err error) {
	pin, err := pki.ReadPin(filepath.Join(dir, certificates))
	if err != nil {
		return nil, err
	}
	for _, join := range []struct {
		file, name string
		role       auth.Role
	}{{gateJoinFile, "gates", auth.Join}, {routerJoinFile, "routers", auth.JoinRouter}} {
		key, token := auth.NewKey(join.name, join.role)
		if err := renameio.WriteFile(filepath.Join(dir, join.file), []byte(JoinEnvironment(token, pin)), 0o600); err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}

func isBeside(configPath, file string) bool {
	_, err := os.Stat(filepath.Join(filepath.Dir(configPath), file))
	return err == nil
}
