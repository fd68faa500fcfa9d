package datalake

import (
	"net/http"
	"strings"
	"testing"
)

func TestARenameSetsThePropertiesThatItIsGiven(t *testing.T) {
	const done = "state=ZG9uZQ=="
	given := []string{propertiesHeader, done, "x-ms-content-type", "text/plain"}
	inWorld(t, func(w *world) {
		for _, kind := range []string{"file", "directory"} {
			w.expect(http.StatusCreated, "PUT old?resource="+kind, "", propertiesHeader, "state=bmV3", "x-ms-content-language", "gd")
			w.expect(http.StatusCreated, "PUT "+kind, "", from("old", given...)...)
			a := w.expect(http.StatusOK, "HEAD "+kind+"?action=getStatus", "")
			if !strings.Contains(a.Get(propertiesHeader), done) || a.Get("Content-Type") != "text/plain" || a.Get("Content-Language") != "gd" || a.Get(resourceTypeHeader) != kind {
				w.Errorf("a %s has %v", kind, a.Header)
			}
		}
		w.putBlob("old/a", "x")
		w.expect(http.StatusBadRequest, "PUT file", "", from("file", "x-ms-content-type", "text/html")...)
		w.expect(http.StatusBadRequest, "PUT other", "", from("file", propertiesHeader, directoryMark+"=dHJ1ZQ==")...)
		w.expect(http.StatusBadRequest, "PUT directory", "", from("old", "x-ms-content-type", "text/html")...)
		w.expect(http.StatusCreated, "PUT directory", "", from("old", given...)...) // As a second try would be.
	})
}

func TestARenameOfAnEmptyVersionDoesNotMoveTheFile(t *testing.T) {
	inWorld(t, func(w *world) {
		w.putBlob("old", "x")
		for _, query := range []string{"?versionid=", "?snapshot="} {
			w.expect(http.StatusBadRequest, "PUT new", "", from("old"+query)...)
		}
	})
}
