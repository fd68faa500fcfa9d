package stream

import (
	"testing"

	"strake/internal/wire/wiretest"
)

func TestEncodedBytes(t *testing.T) {
	wiretest.Pin(t, map[string]any{
		"AllocateRequest":        AllocateRequest{},
		"UseReserveRequest":      UseReserveRequest{},
		"SyncNodeListRequest":    SyncNodeListRequest{},
		"RecallDateBoundRequest": RecallDateBoundRequest{},
		"NodeList":               NodeList{},
		"NodeTenure":             NodeTenure{},
		"ClusterStatus":          ClusterStatus{},
		"CommitRequest":          CommitRequest{},
		"Coding":                 Coding{},
		"ErasurePolicy":          ErasurePolicy{},
		"ErasureStatus":          ErasureStatus{},
		"Proof":                  Proof{},
		"ProveRequest":           ProveRequest{},
		"CopyRequest":            CopyRequest{},
		"CreateRequest":          CreateRequest{},
		"DemoteRequest":          DemoteRequest{},
		"HardDiskStatus":         HardDiskStatus{},
		"DiskStatus":             DiskStatus{},
		"Encryption":             Encryption{},
		"Event":                  Event{},
		"Extent":                 Extent{},
		"ExtentCounts":           ExtentCounts{},
		"FenceReport":            FenceReport{},
		"FenceRequest":           FenceRequest{},
		"Inspection":             Inspection{},
		"Keys":                   Keys{},
		"SiftRequest":            SiftRequest{},
		"Sifted":                 Sifted{},
		"Kept":                   Kept{},
		"MirrorReport":           MirrorReport{},
		"MirrorStatus":           MirrorStatus{},
		"NodeOrders":             NodeOrders{},
		"NodeReport":             NodeReport{},
		"NodeStatus":             NodeStatus{},
		"Owner":                  Owner{},
		"PinRequest":             PinRequest{},
		"RepairProgress":         RepairProgress{},
		"ReplicaState":           ReplicaState{},
		"Seal":                   Seal{},
		"Selection":              Selection{},
		"SetState":               SetState{},
		"SettleRequest":          SettleRequest{},
		"SettleResponse":         SettleResponse{},
		"Space":                  Space{},
		"Span":                   Span{},
		"Usage":                  Usage{},
		"UsageRequest":           UsageRequest{},
		"Verification":           Verification{},
		"VerifyRequest":          VerifyRequest{},
		"ConfirmOwnerResponse":   ConfirmOwnerResponse{},
		"ConfirmOwnerRequest":    ConfirmOwnerRequest{},
	})
}
