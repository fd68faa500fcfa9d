package auth_test

import (
	"net/http"
	"strings"

	"github.com/Azure/azure-sdk-for-go/sdk/data/aztables"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/service"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azqueue"
)

func testPropertiesAndCORS(f *fixture) {
	const page = "https://app.example"
	ctx, connection := f.Context(), f.account("create", "browsers")[0]
	client := queues(connection)
	preflight := func(endpoint, origin string) *http.Response {
		url := strings.Replace(endpoint, f.cluster.Account, "browsers", 1) + "/jobs"
		return f.send("OPTIONS", url, "", "Origin", origin, "Access-Control-Request-Method", "GET", "Access-Control-Request-Headers", "x-ms-version")
	}
	if got := preflight(f.frontend.Queue, page); got.StatusCode != http.StatusForbidden {
		f.Errorf("with no rules: %s", got.Status)
	}
	must(client.SetProperties(ctx, &azqueue.SetPropertiesOptions{CORS: []*azqueue.CORSRule{{
		AllowedOrigins: new(page), AllowedMethods: new("GET"), AllowedHeaders: new("x-ms-*"), ExposedHeaders: new("x-ms-error*"), MaxAgeInSeconds: new(int32(60)),
	}}}))
	must(client.SetProperties(ctx, &azqueue.SetPropertiesOptions{HourMetrics: &azqueue.Metrics{Enabled: new(true), Version: new("1.0"), IncludeAPIs: new(true)}}))
	if got := must(client.GetServiceProperties(ctx, nil)); len(got.CORS) != 1 || !*got.HourMetrics.Enabled || *got.MinuteMetrics.Enabled {
		f.Errorf("got %+v", got)
	}
	if got := preflight(f.frontend.Queue, page); got.StatusCode != http.StatusOK || got.Header.Get("Access-Control-Max-Age") != "60" {
		f.Errorf("an allowed preflight: %s %v", got.Status, got.Header)
	}
	if preflight(f.frontend.Queue, "https://evil.example").StatusCode != http.StatusForbidden || preflight(f.frontend.Blob, page).StatusCode != http.StatusForbidden {
		f.Error("the rule covers another origin or another service")
	}
	refused := f.send("GET", client.NewQueueClient("jobs").URL()+"/messages", "", "Origin", page).Header
	if refused.Get("Access-Control-Allow-Origin") != page || refused.Get("Access-Control-Expose-Headers") != "x-ms-error-code" {
		f.Errorf("a refusal has the headers %v", refused)
	}

	secondary := queues(strings.ReplaceAll(connection, "/browsers", "/browsers-secondary"))
	if got := must(secondary.GetStatistics(ctx, nil)).GeoReplication; *got.Status != azqueue.GeoReplicationStatusLive {
		f.Errorf("got %+v", got)
	}
	must(client.CreateQueue(ctx, "jobs", nil))
	must(secondary.NewQueueClient("jobs").GetProperties(ctx, nil))
	must(must(aztables.NewServiceClientFromConnectionString(connection, nil)).GetProperties(ctx, nil))
	softDelete := &service.SetPropertiesOptions{DeleteRetentionPolicy: &service.RetentionPolicy{Enabled: new(true), Days: new(int32(7))}}
	if got := statusOf(must(service.NewClientFromConnectionString(connection, nil)).SetProperties(ctx, softDelete)); got != http.StatusBadRequest {
		f.Errorf("enabling soft delete: %d", got)
	}
}
