package flotilla_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	flotilla "flotilla/clients/go"
)

func TestCredentialsWorkAsEditorsSaveThem(t *testing.T) {
	cluster := startCluster(t, "--secure")
	certs := filepath.Join(cluster.dir, "certs")
	token := string(cluster.run("cert", "token", "chat", "--role", "read", "--dir", certs))
	var trust flotilla.Options
	for _, start := range []string{"\ufeff", "# Zürich\n", "# Z\xfcrich\n"} {
		resave := func(name string) string {
			text, err := os.ReadFile(filepath.Join(certs, name))
			check(t, err)
			path := filepath.Join(t.TempDir(), name)
			check(t, os.WriteFile(path, []byte(strings.ReplaceAll(start+string(text), "\n", "\r\n")), 0o600))
			return path
		}
		admin, err := flotilla.LoadTLS(resave("ca.crt"), resave("client.admin.crt"), resave("client.admin.key"))
		check(t, err)
		cluster.connect(flotilla.Options{TLS: admin})
		trust.TLS, err = flotilla.LoadTLS(resave("ca.crt"), "", "")
		check(t, err)
	}

	trust.Token = "\ufeff" + token + "\r\n"
	for start := time.Now(); ; time.Sleep(100 * time.Millisecond) { // Nodes look for new users once a second.
		client, err := flotilla.Connect(t.Context(), cluster.addrs(), trust)
		if err == nil {
			client.Close()
			break
		} else if time.Since(start) > time.Minute {
			t.Fatal(err)
		}
	}
	trust.Token = "é" + token
	if _, err := flotilla.Connect(t.Context(), cluster.addrs(), trust); err == nil || !strings.Contains(err.Error(), "accent") {
		t.Fatalf("got %v", err)
	}
}
