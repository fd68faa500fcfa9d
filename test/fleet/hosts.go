package main

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"strake/internal/disk"
)

const clientsFile = "clients.json"

// clientHosts are the machines that send requests.
type clientHosts struct {
	Generators []string `json:"generators"`
	Checker    string   `json:"checker"`
}

// divideHosts takes the clients out of a file of hosts. It leaves their lines blank, so that strake init's messages name the right lines.
func divideHosts(text string) (servers string, clients clientHosts, err error) {
	var checkers []string
	for line := range strings.Lines(text) {
		entry, _, _ := strings.Cut(line, "#")
		fields := append(strings.Fields(entry), "", "", "")
		switch fields[2] {
		case "generator":
			clients.Generators, line = append(clients.Generators, fields[0]), "\n"
		case "checker":
			checkers, line = append(checkers, fields[0]), "\n"
		}
		servers += line
	}
	distinct := slices.Compact(slices.Sorted(slices.Values(clients.Generators)))
	if len(checkers) != 1 || len(distinct) == 0 || len(distinct) < len(clients.Generators) {
		return "", clients, errors.New("the file of hosts needs one checker, and at least one generator, each on a different host")
	}
	clients.Checker = checkers[0]
	return servers, clients, nil
}

func initialize(ctx context.Context, s *settings) error {
	text, err := disk.ReadText(s.hostsFile)
	if err != nil {
		return err
	}
	servers, clients, err := divideHosts(string(text))
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, s.binary, "init", "--out", s.dir, "--hosts", "/dev/stdin")
	if s.frontends != "" {
		command.Args = append(command.Args, "--frontends-per-rack", s.frontends)
	}
	command.Stdin, command.Stderr = strings.NewReader(servers), os.Stderr
	if err := command.Run(); err != nil {
		return err
	}
	return writeJSON(filepath.Join(s.dir, clientsFile), clients)
}

func writeJSON(path string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}

func readJSON(path string, value any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, value)
}
