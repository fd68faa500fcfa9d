package blob

import (
	"errors"
	"strconv"

	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/rpc"
)

// Refusals carry Azure's error codes, so that a front-end adds only the status and the words.
var (
	errNotFound      = refuse("BlobNotFound")
	errAlreadyExists = refuse("BlobAlreadyExists")
	errOverwrite     = refuse("UnauthorizedBlobOverwrite")
	errWrongType     = refuse("InvalidBlobType")
	errArchived      = refuse("BlobArchived")
	errWrongTier     = refuse("InvalidBlobTier")
	errSnapshots     = refuse("SnapshotsPresent")
	errTooFragmented = refuse(tooFragmented)
	errChanged       = refuse(Changed)
	errIntentLocked  = refuse(IntentLocked)
	errCannotShare   = refuse(CannotShare)
	errUploadLost    = refuse("UploadExpired")

	// Only Ref.Resuming meets these, so no client is told them.
	errStaged   = refuse("UncommittedBlocksPresent")
	errDeparted = refuse(Departed)

	errCurrentVersion = refuse("OperationNotAllowedOnRootBlob")
	errNotSoftDeleted = refuse("BlobSnapshotNotSoftDeleted")

	errFeedIsOn          = refuseBecause("InvalidOperation", "The change feed's container can be deleted only while the feed is off.")
	errFeedIsRewritten   = refuseBecause("InvalidOperation", "The change feed can have no retention period, since its index is rewritten.")
	errNoPermanentDelete = refuseBecause("InvalidOperation", "The account does not allow permanent deletes.")

	errHeld             = refuse(ImmutableByHold)
	errRetained         = refuse(ImmutableByPolicy)
	errPolicyLocked     = refuse("ImmutabilityPolicyDeleteOnLockedPolicy")
	errPolicyWeakened   = refuseBecause(ImmutableByPolicy, "A locked policy cannot be shortened or unlocked.")
	errPolicyInPast     = refuseBecause("InvalidHeaderValue", "The immutability policy's date has passed.")
	errRetentionLocked  = refuseBecause("InvalidOperation", "The period is locked, so the only change allowed is to make it longer.")
	errNoRetention      = refuseBecause("InvalidOperation", "The container needs a period for that.")
	errTooManyToInspect = refuseBecause("ContainerProtectedFromDeletion", "It has too many blobs to be checked in one request. Delete them first.")

	// An owner's refusal as unguarded has Container.execute guard the container, and look it up again.
	errUnguarded          = refuse(unguarded)
	errGuardedSince error = rpc.Errorf(rpc.Stale, "the container's policy has changed")

	errEntriesNeeded error = rpc.Errorf(rpc.Stale, "the blob's tags must be indexed first")
	errContainerGone       = refuse(catalog.Containers.NotFound)

	errCondition     = refuse("ConditionNotMet")
	errTierCondition = refuse("AccessTierChangeTimeConditionNotMet")
	errUnsatisfiable = refuse("UnsatisfiableCondition")

	errBlockList       = refuse("InvalidBlockList")
	errBlockIDLength   = refuse("InvalidBlobOrBlock")
	errTooManyBlocks   = refuse("BlockCountExceedsLimit")
	errFlushPosition   = refuse("InvalidFlushPosition")
	errPositionTaken   = refuse("AppendPositionTaken")
	errSealed          = refuse("BlobIsSealed")
	errAppendPosition  = refuse("AppendPositionConditionNotMet")
	errMaxSize         = refuse("MaxBlobSizeConditionNotMet")
	errPageRange       = refuse("InvalidPageRange")
	errSequence        = refuse("SequenceNumberConditionNotMet")
	errNotPageBlob     = refuse("InvalidHeaderValue")
	errSequenceTooHigh = refuse("SequenceNumberIncrementTooLarge")
	errNoPrevious      = refuse("PreviousSnapshotNotFound")
	errPreviousNewer   = refuse("PreviousSnapshotCannotBeNewer")
	errOverwritten     = refuse("BlobOverwritten")

	errLeaseMissing    = refuse("LeaseIdMissing")
	errLeaseLost       = refuse("LeaseLost")
	errLeasePresent    = refuse("LeaseAlreadyPresent")
	errLeaseMismatch   = refuse("LeaseIdMismatchWithLeaseOperation")
	errLeaseAbsent     = refuse("LeaseNotPresentWithLeaseOperation")
	errBreakingAcquire = refuse("LeaseIsBreakingAndCannotBeAcquired")
	errBreakingChange  = refuse("LeaseIsBreakingAndCannotBeChanged")
	errBrokenRenew     = refuse("LeaseIsBrokenAndCannotBeRenewed")
)

func refuse(code string) error { return &partition.Refusal{Code: code} }

func refuseBecause(code, detail string) error { return &partition.Refusal{Code: code, Detail: detail} }

// refusalCode returns the code of a refusal, or else "".
func refusalCode(err error) string {
	if refusal, refused := errors.AsType[*partition.Refusal](err); refused {
		return refusal.Code
	}
	return ""
}

// isFailure reports whether there is an error, and it is no refusal.
func isFailure(err error) bool { return err != nil && refusalCode(err) == "" }

const unguarded = "ContainerNotGuarded"

// These refuse to change or delete what is protected.
const (
	ImmutableByHold   = "BlobImmutableDueToLegalHold"
	ImmutableByPolicy = "BlobImmutableDueToPolicy" // Its own, or its container's retention.
)

// Two refusals are owed to another writer, and pass.
const (
	Changed      = "BlobChanged"      // The command's precondition no longer holds.
	Claimed      = "RenameUnfinished" // A rename has a claim on the name. See ClaimsIn.
	IntentLocked = "BlobBeingMoved"   // Another request has a lock on the blob.
)

// Departed refuses to make a copy again that a client has taken away. See Ref.Resuming.
const Departed = "CopyWasRemoved"

// CannotShare refuses a copy whose range cannot adopt its extents for now. See Ref.Carry.
const CannotShare = "CopySourceCannotBeShared"

// Two refusals have a detail, which belongs in a header of the response.
const (
	NotModified  = "NotModified"  // The blob's ETag, and a space and any Cache-Control.
	InvalidRange = "InvalidRange" // The blob's size.
)

func notModified(modified Ticks) error {
	return &partition.Refusal{Code: NotModified, Detail: string(modified.AppendETag(nil))}
}

func invalidRange(size int64) error {
	return &partition.Refusal{Code: InvalidRange, Detail: strconv.FormatInt(size, 10)}
}

// withCacheControl completes a refusal with NotModified, and returns any other outcome as it is.
func withCacheControl(err error, value string) error {
	if refusal, refused := err.(*partition.Refusal); refused && refusal.Code == NotModified && value != "" {
		return &partition.Refusal{Code: NotModified, Detail: refusal.Detail + " " + value}
	}
	return err
}

// tooFragmented refuses a command that would write more than one may.
const tooFragmented = "BlobTooFragmented"
