package blob

import (
	"errors"
	"net/http"
	"strings"

	"strake/internal/frontend/auth"
	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
	"strake/internal/partition"
)

// codes are the Blob service's own errors.
var codes = rest.Codes{
	"BlockListTooLong":                 {Status: 400, Message: "The block list may not contain more than 50,000 blocks."},
	"BothCrc64AndMd5HeaderPresent":     {Status: 400, Message: "Only one of the CRC64 and MD5 headers may be given."},
	"CannotVerifyCopySource":           {Status: 400, Message: "Could not verify the copy source."},
	"Crc64Mismatch":                    {Status: 400, Message: "The CRC64 value specified in the request did not match with the CRC64 value calculated by the server."},
	"DuplicateTagNames":                {Status: 400, Message: "The tags specified contain duplicate names."},
	"EmptyTagName":                     {Status: 400, Message: "The name of one of the tag key-value pairs is empty."},
	"ExceedsMaxBatchRequestCount":      {Status: 400, Message: "The batch operation exceeds the maximum number of allowed subrequests."},
	"InvalidBlobOrBlock":               {Status: 400, Message: "The specified blob or block content is invalid."},
	"InvalidBlobTier":                  {Status: 400, Message: "The specified blob tier is invalid."},
	"InvalidBlockId":                   {Status: 400, Message: "The specified block ID is invalid. The block ID must be Base64-encoded."},
	"InvalidBlockList":                 {Status: 400, Message: "The specified block list is invalid."},
	"InvalidStructuredMessage":         {Status: 400, Message: "The structured body is not well formed."},
	"InvalidTag":                       {Status: 400, Message: "The tags specified are invalid. It contains characters that are not permitted."},
	"MutuallyExclusiveQueryParameters": {Status: 400, Message: "A request names either a snapshot or a version."},
	"PreviousSnapshotCannotBeNewer":    {Status: 400, Message: "The prevsnapshot query parameter value cannot be newer than snapshot query parameter value."},
	"TagsTooLarge":                     {Status: 400, Message: "The tags specified exceed the maximum permissible limit."},
	"UnsatisfiableCondition":           {Status: 400, Message: "The request includes an unsatisfiable condition."},

	"OperationNotSupportedWithFeatureMissing": {Status: 400, Message: "The requested operation needs a feature that this account does not have."},

	"OperationNotAllowedOnRootBlob": {Status: 403, Message: "The specified operation is not allowed on root blob."},
	"UnauthorizedBlobOverwrite":     {Status: 403, Message: "This request is not authorized to perform blob overwrites."},

	"BlobNotFound":      {Status: 404, Message: "The specified blob does not exist."},
	"ContainerNotFound": {Status: 404, Message: "The specified container does not exist."},

	"BlobAlreadyExists":                  {Status: 409, Message: "The specified blob already exists."},
	"BlobArchived":                       {Status: 409, Message: "This operation is not permitted on an archived blob."},
	"BlobImmutableDueToLegalHold":        {Status: 409, Message: "This operation is not permitted, since the blob is under a legal hold."},
	"BlobImmutableDueToPolicy":           {Status: 409, Message: "This operation is not permitted, since a policy makes the blob immutable."},
	"BlobIsSealed":                       {Status: 409, Message: "The specified blob is sealed, and its contents can't be modified unless the blob is re-created after a delete."},
	"BlobOverwritten":                    {Status: 409, Message: "The blob has been recreated since the previous snapshot was taken."},
	"BlobSnapshotNotSoftDeleted":         {Status: 409, Message: "Only a snapshot or a version that has been soft-deleted can be deleted permanently."},
	"BlobTooFragmented":                  {Status: 409, Message: "The blob has too many pieces or snapshots for one operation of this kind."},
	"BlockCountExceedsLimit":             {Status: 409, Message: "The blob has as many blocks as it may."},
	"ContainerAlreadyExists":             {Status: 409, Message: "The specified container already exists."},
	"InvalidBlobType":                    {Status: 409, Message: "The blob type is invalid for this operation."},
	"InvalidSourceBlobType":              {Status: 409, Message: "The copy source blob type is invalid for this operation."},
	"LeaseAlreadyPresent":                {Status: 409, Message: "There is already a lease present."},
	"LeaseIdMismatchWithLeaseOperation":  {Status: 409, Message: "The lease ID specified did not match the lease ID for the resource."},
	"LeaseIsBreakingAndCannotBeAcquired": {Status: 409, Message: "There is already a breaking lease, and can't be acquired."},
	"LeaseIsBreakingAndCannotBeChanged":  {Status: 409, Message: "The lease ID matched, but the lease is currently in breaking state and cannot be changed."},
	"LeaseIsBrokenAndCannotBeRenewed":    {Status: 409, Message: "The lease ID matched, but the lease has been broken explicitly and cannot be renewed."},
	"LeaseNotPresentWithLeaseOperation":  {Status: 409, Message: "There is currently no lease on the resource."},
	"NoPendingCopyOperation":             {Status: 409, Message: "There is currently no pending copy operation."},
	"PreviousSnapshotNotFound":           {Status: 409, Message: "The previous snapshot is not found."},
	"SequenceNumberIncrementTooLarge":    {Status: 409, Message: "The sequence number increment cannot be performed because it would result in overflow of the sequence number."},
	"SnapshotsPresent":                   {Status: 409, Message: "This operation is not permitted because the blob has snapshots."},

	"ContainerProtectedFromDeletion":         {Status: 409, Message: "The container cannot be deleted, since it may hold immutable blobs."},
	"ImmutabilityPolicyDeleteOnLockedPolicy": {Status: 409, Message: "A locked immutability policy cannot be deleted."},

	"AccessTierChangeTimeConditionNotMet":   {Status: 412, Message: "The condition on the time of the access tier's last change was not met."},
	"AppendPositionConditionNotMet":         {Status: 412, Message: "The append position condition specified was not met."},
	"LeaseIdMismatchWithBlobOperation":      {Status: 412, Message: "The lease ID specified did not match the lease ID for the blob."},
	"LeaseIdMismatchWithContainerOperation": {Status: 412, Message: "The lease ID specified did not match the lease ID for the container."},
	"InfiniteLeaseDurationRequired":         {Status: 412, Message: "The lease ID matched, but the specified lease must be an infinite-duration lease."},
	"LeaseIdMissing":                        {Status: 412, Message: "There is currently a lease on the resource and no lease ID was specified in the request."},
	"LeaseLost":                             {Status: 412, Message: "A lease ID was specified, but the lease for the resource has expired."},
	"LeaseNotPresentWithBlobOperation":      {Status: 412, Message: "There is currently no lease on the blob."},
	"LeaseNotPresentWithContainerOperation": {Status: 412, Message: "There is currently no lease on the container."},
	"MaxBlobSizeConditionNotMet":            {Status: 412, Message: "The max blob size condition specified was not met."},
	"SequenceNumberConditionNotMet":         {Status: 412, Message: "The sequence number condition specified was not met."},
	"SourceConditionNotMet":                 {Status: 412, Message: "The source condition specified using HTTP conditional header(s) is not met."},

	"InvalidPageRange": {Status: 416, Message: "The page range specified is invalid."},

	blob.Changed:      {Status: 503, Message: "The blob was changed while the request was being served. Nothing has been applied."},
	blob.WrittenSince: {Status: 503, Message: "The blob may have been written while this long request was being served. Nothing has been applied."},
	blob.IntentLocked: {Status: 503, Message: "Another request is renaming or deleting this path. Nothing has been applied."},
	blob.CannotShare:  {Status: 503, Message: "No coordinator leads. Nothing has been applied."},
	"UploadExpired":   {Status: 503, Message: "The request body arrived too slowly, and was not kept."},
}

// withHeaders completes the refusals that come with a header.
func withHeaders(err error, grant auth.Grant) error {
	refusal, ok := errors.AsType[*partition.Refusal](err)
	switch {
	case ok && refusal.Code == blob.NotModified:
		etag, cacheControl, _ := strings.Cut(refusal.Detail, " ")
		headers := []rest.Field{{Name: "ETag", Value: `"` + etag + `"`}}
		if value := grant.Overridden("Cache-Control", cacheControl); value != "" {
			headers = append(headers, rest.Field{Name: "Cache-Control", Value: value})
		}
		return &rest.Error{Code: "ConditionNotMet", Status: http.StatusNotModified, Headers: headers}
	case ok && refusal.Code == blob.InvalidRange:
		size := rest.Field{Name: "Content-Range", Value: "bytes */" + refusal.Detail}
		return &rest.Error{Code: "InvalidRange", Headers: []rest.Field{size}}
	}
	return err
}

// unsupported refuses a feature of Azure's that Strake does not have.
func unsupported(feature string) error {
	return rest.Fail("FeatureNotSupported", "Strake has no "+feature+".")
}
