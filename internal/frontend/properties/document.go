package properties

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"slices"

	"strake/internal/frontend/rest"
	"strake/internal/object/settings"
)

const (
	noRetention = "<RetentionPolicy><Enabled>false</Enabled></RetentionPolicy>"
	noMetrics   = "<Version>1.0</Version><Enabled>false</Enabled>" + noRetention

	maxRetentionDays = 365
)

// sections are the elements of the properties document, in order. Each is stored as its XML.
var sections = []struct {
	name     string
	blobOnly bool
	initial  string
	given    func(*document) (value section, present bool)
}{
	{"Logging", false, "<Logging><Version>1.0</Version><Read>false</Read><Write>false</Write><Delete>false</Delete>" + noRetention + "</Logging>",
		func(d *document) (section, bool) { return d.Logging, d.Logging != nil }},
	{"HourMetrics", false, "<HourMetrics>" + noMetrics + "</HourMetrics>",
		func(d *document) (section, bool) { return d.HourMetrics, d.HourMetrics != nil }},
	{"MinuteMetrics", false, "<MinuteMetrics>" + noMetrics + "</MinuteMetrics>",
		func(d *document) (section, bool) { return d.MinuteMetrics, d.MinuteMetrics != nil }},
	{corsSection, false, "<Cors></Cors>",
		func(d *document) (section, bool) { return d.Cors, d.Cors != nil }},
	{defaultVersionSection, true, "",
		func(d *document) (section, bool) { return d.DefaultServiceVersion, d.DefaultServiceVersion != "" }},
	{softDeleteSection, true, "",
		func(d *document) (section, bool) { return d.DeleteRetentionPolicy, d.DeleteRetentionPolicy != nil }},
	{"StaticWebsite", true, "<StaticWebsite><Enabled>false</Enabled></StaticWebsite>",
		func(d *document) (section, bool) { return d.StaticWebsite, d.StaticWebsite != nil }},
}

type document struct {
	XMLName                    xml.Name `xml:"StorageServiceProperties"`
	Logging                    *logging
	HourMetrics, MinuteMetrics *metrics
	Cors                       *cors
	DefaultServiceVersion      version
	DeleteRetentionPolicy      *softDelete
	StaticWebsite              *website

	Metrics *metrics // The hourly ones, as versions before 2013-08-15 name them.
}

// documentShape does not look into the sections that can only be switched off. Their switches are all that counts.
var documentShape = rest.Shape{
	"StorageServiceProperties": {"Logging", "Metrics", "HourMetrics", "MinuteMetrics", corsSection, defaultVersionSection, softDeleteSection, "StaticWebsite"},

	corsSection:       {"CorsRule*"},
	"CorsRule":        {"AllowedMethods", "AllowedOrigins", "AllowedHeaders", "ExposedHeaders", "MaxAgeInSeconds"},
	softDeleteSection: {"Enabled", "Days", "AllowPermanentDelete"},

	"Logging": nil, "Metrics": nil, "HourMetrics": nil, "MinuteMetrics": nil, "StaticWebsite": nil,
}

type section interface{ check() error }

// parseDocument returns the sections that a request sets, checked and in a standard form.
func parseDocument(body []byte, kind rest.Kind) (settings.Sections, error) {
	var d document
	if err := documentShape.Decode(body, &d); err != nil {
		return nil, err
	}
	d.HourMetrics = cmp.Or(d.HourMetrics, d.Metrics)
	changed := settings.Sections{}
	for _, s := range sections {
		value, present := s.given(&d)
		if !present {
			continue
		}
		if s.blobOnly && kind != rest.Blob {
			return nil, rest.Fail("UnsupportedXmlNode", "Only the Blob service has a "+s.name+".")
		}
		err := value.check()
		if err == errNoLogs && kind == rest.Blob {
			err = errNoBlobLogs
		}
		var text bytes.Buffer
		if err := errors.Join(err, xml.NewEncoder(&text).EncodeElement(value, xml.StartElement{Name: xml.Name{Local: s.name}})); err != nil {
			return nil, err
		}
		changed[s.name] = text.Bytes()
	}
	return changed, nil
}

// missingFeature is the code with which a setting is refused if nothing would act on it.
const missingFeature = "FeatureNotSupported"

func refuseFeature(detail string) error { return rest.Fail(missingFeature, detail) }

const noLogs = "Strake writes no $logs. An operator can turn on the nodes' access log."

var (
	errNoLogs = refuseFeature(noLogs)

	// A blob trigger of Azure Functions tries to turn logs on. After this code it scans its container instead, and after missingFeature it fails.
	errNoBlobLogs error = &rest.Error{Code: "InsufficientAccountPermissions", Message: noLogs}
)

// asksForMissingFeature reports whether a stored section switches on what Strake lacks, as earlier releases let it.
func asksForMissingFeature(section []byte, kind rest.Kind) bool {
	_, err := parseDocument(slices.Concat([]byte("<StorageServiceProperties>"), section, []byte("</StorageServiceProperties>")), kind)
	return rest.CodeOf(err) == missingFeature || errors.Is(err, errNoBlobLogs)
}

func invalid(detail string) error { return rest.Fail("InvalidXmlNodeValue", detail) }

type retention struct {
	Enabled bool
	Days    int `xml:",omitempty"`
}

func (r retention) check() error {
	if r.Enabled && (r.Days < 1 || r.Days > maxRetentionDays) {
		return rest.Fail("InvalidXmlDocument", "A retention policy's Days must be from 1 to 365.")
	}
	return nil
}

type logging struct {
	Version             string
	Read, Write, Delete bool
	RetentionPolicy     retention
}

func (l *logging) check() error {
	err := l.RetentionPolicy.check()
	if err == nil && (l.Read || l.Write || l.Delete) {
		return errNoLogs
	}
	return err
}

type metrics struct {
	Version         string `xml:",omitempty"`
	Enabled         bool
	IncludeAPIs     *bool
	RetentionPolicy retention
}

func (m *metrics) check() error {
	err := m.RetentionPolicy.check()
	if err == nil && m.Enabled {
		return refuseFeature("Strake keeps no $Metrics tables. Each node serves its metrics to Prometheus.")
	}
	return err
}

type version string

func (v version) check() error {
	if !rest.ValidVersion(string(v)) {
		return invalid("DefaultServiceVersion is not a version.")
	}
	return nil
}

type website struct{ Enabled bool }

func (w *website) check() error {
	if w.Enabled {
		return refuseFeature("Strake serves no static websites.")
	}
	return nil
}
