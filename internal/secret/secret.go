// Package secret fetches the secrets that a configuration names: from a file, or from a command's output.
package secret

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"strake/internal/disk"
)

const (
	filePrefix, commandPrefix = "file:", "command:"

	commandTimeout = 30 * time.Second
)

// Source is "file:PATH", or "command:PROGRAM ARGUMENT...", or else the secret itself.
// A command's words are divided at spaces, and no shell reads them.
type Source string

// File names the file at path.
func File(path string) Source { return Source(filePrefix + path) }

// IsInline reports whether the source is the secret itself.
func (s Source) IsInline() bool {
	return !strings.HasPrefix(string(s), filePrefix) && !strings.HasPrefix(string(s), commandPrefix)
}

// Fetch returns the secret, without the spaces around it. Relative paths start from dir, in which a command also runs.
// No error holds any part of the secret.
func (s Source) Fetch(dir string) (string, error) {
	if s.IsInline() && s.isMistyped(dir) {
		return "", errMistyped
	} else if s.IsInline() {
		return string(s), nil
	}
	text, err := s.read(dir)
	if err != nil {
		return "", err
	}
	text = bytes.TrimSpace(text)
	if len(text) == 0 {
		return "", fmt.Errorf("%s is empty", s)
	}
	return string(text), nil
}

var errMistyped = errors.New(`it looks like the place of a secret, but starts with neither "file:" nor "command:"; if it is the secret itself, put it in a file`)

// placeOfSecret matches what is meant to say where a secret is. Random text in Base64 may start with a slash, but then has capitals.
var placeOfSecret = regexp.MustCompile(`^(` +
	`\W*[A-Za-z]+\s*[:：]` + // Another prefix, or one of ours misspelled.
	`|\W*(?i:file|command)\s*[=;/\s]` +
	`|\s*(\.{1,2}/|~/|/[^A-Z]*$)` + // A path.
	`|\s*(\$[{(]|\$[A-Z_]+$|\{\{)` + // A variable that nothing has filled in.
	`)`)

// isMistyped reports whether an inline source would make a secret of text that anybody could guess.
func (s Source) isMistyped(dir string) bool {
	path, _ := File(strings.TrimSpace(string(s))).Path(dir)
	file, err := os.Stat(path)
	return err == nil && file.Mode().IsRegular() || placeOfSecret.MatchString(string(s))
}

// Path returns the file that the source names, if it names one. A relative path starts from dir.
func (s Source) Path(dir string) (path string, isFile bool) {
	path, isFile = strings.CutPrefix(string(s), filePrefix)
	if !isFile {
		return "", false
	}
	if !filepath.IsAbs(path) {
		path = filepath.Join(dir, path)
	}
	return path, true
}

func (s Source) read(dir string) ([]byte, error) {
	if path, isFile := s.Path(dir); isFile {
		return disk.ReadText(path)
	}
	return run(dir, strings.Fields(strings.TrimPrefix(string(s), commandPrefix)))
}

func run(dir string, words []string) ([]byte, error) {
	if len(words) == 0 {
		return nil, errors.New("no program follows \"command:\" in its setting")
	}
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, words[0], words[1:]...)
	command.Dir, command.WaitDelay = dir, time.Second
	output, err := command.Output()
	if ctx.Err() != nil {
		return nil, fmt.Errorf("%s gave no answer in %v", words[0], commandTimeout)
	}
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		complaint, _, _ := bytes.Cut(bytes.TrimSpace(exit.Stderr), []byte("\n"))
		return nil, fmt.Errorf("%s failed with %w: %.200s", words[0], err, complaint)
	}
	if errors.Is(err, exec.ErrWaitDelay) { // It has succeeded, and left an agent that still has its output open.
		return output, nil
	}
	return output, err
}
