// Package blob_test drives the real binary's Blob service with Microsoft's Go SDK.
package blob_test

import (
	"bytes"
	"crypto/rand"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore/streaming"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/bloberror"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/sas"

	"strake/test/cluster"
	"strake/test/must"
)

const (
	kib = 1 << 10
	mib = 1 << 20
)

// TestAPI runs on one cluster the tests that leave its ranges alone.
func TestAPI(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Racks: 3})
	for name, test := range map[string]func(*fixture){
		"RoundTrips":             testRoundTrips,
		"FailedUploads":          testFailedUploadsLeaveTheOldBlob,
		"ETagUpdates":            testETagUpdatesAreNeverLost,
		"BlockLists":             testBlockLists,
		"ConcurrentAppends":      testConcurrentAppendsLandWhereTheyWereTold,
		"Pages":                  testPagesAgainstAModel,
		"Leases":                 testLeases,
		"DeletedContainers":      testADeletedContainerComesBackEmpty,
		"Tags":                   testFindingByTags,
		"Batch":                  testBatch,
		"BatchPaths":             testABatchDeletesOnlyWhatItNames,
		"ServiceBatchPaths":      testAServicesBatchDeletesOnlyWhatItNames,
		"Types":                  testPutBlobKeepsToABlobsType,
		"IfRange":                testAResumedDownloadIsOfOneBlob,
		"EmptySelectors":         testAnEmptyVersionIsNotTheBlob,
		"EmptyNames":             testAnEmptyNameIsNoBlobInTheRoot,
		"Parts":                  testARequestForAPartNeverTakesTheWhole,
		"EmptyETags":             testAnEmptyETagPermitsNoWrite,
		"EmptyTagConditions":     testAnEmptyTagConditionPermitsNoWrite,
		"EmptyLeaseIDs":          testAnEmptyLeaseIDPassesNoLease,
		"IdleOptions":            testAnOptionIsObeyedOrRefused,
		"HalfReadDocuments":      testADocumentIsReadWholeOrRefused,
		"EchoedPrefix":           testAnEchoedPrefixNeverEndsAListingEarly,
		"TaglessSearch":          testASearchIsNoListing,
		"BlockSpellings":         testTwoSpellingsAreNotOneBlock,
		"RepeatedBlocks":         testABlockListGivesEachIDOneMeaning,
		"Lengths":                testARequestWithoutALengthChangesNothing,
		"StoredText":             testOnlyWhatAListingCanShowIsStored,
		"HTTP":                   testHTTPIsFollowed,
		"IdleHeaders":            testAHeaderThatAsksForNothingIsNoFeature,
		"LeaseFirst":             testALeaseIsToldOfBeforeAnExistingBlob,
		"SignatureSpellings":     testASignatureMayBeSpelledAsSDKsSpellIt,
		"LastPage":               testTheLastPageHasAMarkerWithoutAnEndTag,
		"BatchRefusals":          testARefusalInABatchCanBeReadByCharacters,
		"BatchSlashes":           testABatchsPathsNeedNoFirstSlash,
		"Trigger":                testABlobTriggerIsToldToScan,
		"UncommittedLeases":      testUncommittedBlocksCanBeLeased,
		"CutBatches":             testABatchThatIsCutShortDeletesNothing,
		"Zones":                  testADateIsNotTakenForAnotherZones,
		"UncommittedDeletes":     testADeleteOfUncommittedBlocksTestsTheirDate,
		"CopiedTags":             testACopyOfTagsIsCheckedUnderATagCondition,
		"CopySources":            testCopySources,
		"SelfCopies":             testACopyOntoItselfUndoesNoWrite,
		"OutsideHosts":           testOnlyAListedHostIsFetchedFrom,
		"OutsideCopies":          testCopiesFromOutside,
		"OutsideSelfCopies":      testACopyOntoItselfThroughAListedHostUndoesNoWrite,
		"BadOutsideSources":      testABadOutsideSourceChangesNothing,
		"Signatures":             testSignaturesGuardEveryOperation,
		"DirectorySignatures":    testADirectorysSignatureStaysWithinIt,
		"ErrorCodes":             testErrorCodesAreAzures,
		"WholePages":             testPageRangesAreWholePages,
		"TagOrder":               testTagsComeBackInOrder,
		"UncommittedDates":       testUncommittedBlocksHaveADate,
		"UncommittedListing":     testAnUncommittedBlobIsListedWithoutProperties,
		"Backslashes":            testASignatureCoversABackslashInEitherSpelling,
		"StoredMD5":              testTheStoredMD5TakesPrecedence,
		"Unsealed":               testOnlyASealedBlobSaysSo,
		"CopyBetweenHosts":       testASourceMayBeAtAnotherAccountsHost,
		"PublicAccess":           testPublicAccess,
		"UnsupportedIsAnError":   testUnsupportedFeaturesAreRefused,
		"CreateOnlyCannotChange": testCreatePermissionCannotOverwrite,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(newFixture(t, c))
		})
	}
}

// fixture is a test with a container of its own.
type fixture struct {
	*testing.T
	cluster.Clients
	cluster   *cluster.Cluster
	name      string
	container *container.Client
}

func newFixture(t *testing.T, c *cluster.Cluster) *fixture {
	f := &fixture{T: t, Clients: c.Clients(), cluster: c, name: strings.ToLower(rand.Text())}
	f.container = f.Blobs.ServiceClient().NewContainerClient(f.name)
	f.ok(f.container.Create(t.Context(), nil))
	return f
}

// ok fails the test if a call did.
func (f *fixture) ok(_ any, err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) refused(err error, code bloberror.Code) {
	f.Helper()
	if !bloberror.HasCode(err, code) {
		f.Fatalf("got %v, want %s", err, code)
	}
}

func errorOf(_ any, err error) error { return err }

func random(n int) []byte {
	data := make([]byte, n)
	rand.Read(data)
	return data
}

func body(data []byte) io.ReadSeekCloser { return streaming.NopCloser(bytes.NewReader(data)) }

func (f *fixture) put(name string, data []byte) *blob.Client {
	f.Helper()
	client := f.container.NewBlockBlobClient(name)
	f.ok(client.Upload(f.Context(), body(data), nil))
	return client.BlobClient()
}

func (f *fixture) get(client *blob.Client, within blob.HTTPRange) []byte {
	f.Helper()
	response, err := client.DownloadStream(f.Context(), &blob.DownloadStreamOptions{Range: within})
	f.ok(response, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	f.ok(data, err)
	return data
}

func (f *fixture) expect(client *blob.Client, want []byte) {
	f.Helper()
	if got := f.get(client, blob.HTTPRange{}); !bytes.Equal(got, want) {
		f.Fatalf("%s has %d bytes that are not the %d expected", client.URL(), len(got), len(want))
	}
}

// signature returns the query of a service signature, for one blob or, if name is empty, the container.
func (f *fixture) signature(name, permissions string, life time.Duration) string {
	key := must.Get(blob.NewSharedKeyCredential(f.cluster.Account, f.cluster.Key))
	values := sas.BlobSignatureValues{ContainerName: f.name, BlobName: name, Permissions: permissions, ExpiryTime: time.Now().Add(life)}
	parameters := must.Get(values.SignWithSharedKey(key))
	return parameters.Encode()
}

// send makes one unsigned attempt at a path under the container.
func (f *fixture) send(method, path, content string, headers ...string) (status int, code string) {
	response := f.Send(f.Context(), method, f.container.URL()+path, content, headers...)
	return response.StatusCode, response.Header.Get("x-ms-error-code")
}
