package blob

import "strake/internal/partition"

// Refusals carry Azure's error codes, so that a front-end adds only the status.
var (
	errNotFound      = refuse("BlobNotFound", "The specified blob does not exist.")
	errAlreadyExists = refuse("BlobAlreadyExists", "The specified blob already exists.")
	errOverwrite     = refuse("UnauthorizedBlobOverwrite", "This request is not authorized to perform blob overwrites.")
	errWrongType     = refuse("InvalidBlobType", "The blob type is invalid for this operation.")
	errArchived      = refuse("BlobArchived", "This operation is not permitted on an archived blob.")
	errWrongTier     = refuse("InvalidBlobTier", "The specified blob tier is invalid.")
	errRange         = refuse("InvalidRange", "The range specified is invalid for the current size of the resource.")
	errSnapshots     = refuse("SnapshotsPresent", "This operation is not permitted because the blob has snapshots.")
	errTooFragmented = refuse("BlobTooFragmented", "The blob has too many pieces or snapshots for one operation of this kind.")
	errUploadLost    = refuse("UploadExpired", "The request body arrived too slowly, and was not kept.")

	errCondition     = refuse("ConditionNotMet", "The condition specified using HTTP conditional header(s) is not met.")
	errNotModified   = refuse("NotModified", "The condition specified using HTTP conditional header(s) is not met.")
	errUnsatisfiable = refuse("UnsatisfiableCondition", "The request includes an unsatisfiable condition.")

	errBlockList       = refuse("InvalidBlockList", "The specified block list is invalid.")
	errBlockIDLength   = refuse("InvalidBlobOrBlock", "The specified blob or block content is invalid.")
	errTooManyBlocks   = refuse("BlockCountExceedsLimit", "The blob has as many blocks as it may.")
	errSealed          = refuse("BlobIsSealed", "The specified blob is sealed, and its contents can't be modified.")
	errAppendPosition  = refuse("AppendPositionConditionNotMet", "The append position condition specified was not met.")
	errMaxSize         = refuse("MaxBlobSizeConditionNotMet", "The max blob size condition specified was not met.")
	errPageRange       = refuse("InvalidPageRange", "The page range specified is invalid.")
	errSequence        = refuse("SequenceNumberConditionNotMet", "The sequence number condition specified was not met.")
	errSequenceTooHigh = refuse("SequenceNumberIncrementTooLarge", "The sequence number increment cannot be performed because it would result in overflow of the sequence number.")
	errNoPrevious      = refuse("PreviousSnapshotNotFound", "The previous snapshot is not found.")
	errPreviousNewer   = refuse("PreviousSnapshotCannotBeNewer", "The prevsnapshot query parameter value cannot be newer than snapshot query parameter value.")
	errOverwritten     = refuse("BlobOverwritten", "The blob has been recreated since the previous snapshot was taken.")

	errLeaseMissing    = refuse("LeaseIdMissing", "There is currently a lease on the resource and no lease ID was specified in the request.")
	errLeaseLost       = refuse("LeaseLost", "A lease ID was specified, but the lease for the resource has expired.")
	errLeasePresent    = refuse("LeaseAlreadyPresent", "There is already a lease present.")
	errLeaseMismatch   = refuse("LeaseIdMismatchWithLeaseOperation", "The lease ID specified did not match the lease ID for the resource.")
	errLeaseAbsent     = refuse("LeaseNotPresentWithLeaseOperation", "There is currently no lease on the resource.")
	errBreakingAcquire = refuse("LeaseIsBreakingAndCannotBeAcquired", "There is already a breaking lease, and can't be acquired.")
	errBreakingChange  = refuse("LeaseIsBreakingAndCannotBeChanged", "The lease ID matched, but the lease is currently in breaking state and cannot be changed.")
	errBrokenRenew     = refuse("LeaseIsBrokenAndCannotBeRenewed", "The lease ID matched, but the lease has been broken explicitly and cannot be renewed.")
)

func refuse(code, detail string) error { return &partition.Refusal{Code: code, Detail: detail} }
