# New tests without their fixes

For the commits from a440b97 to 6e333f2, a script restored each commit's product files to those of its parent, and ran the tests that the commit had added.
A timeout ended it before the last packages of a few commits. The authors' own runs without a fix are in the bug files that mention one.

- 160 tests failed, as they should.
- 48 passed. They include expected failures, tests that guard behaviour which the fix must keep, and tests that were added after their fix.
- 81 did not compile without the fix, because they use what it adds. This check says nothing about them.

For the operator's bugs in the two tables below, we later disabled only the fix, by an edit of one line. Each of these tests then failed:
`TestRootFileOfAnotherPhaseIsRefusedUntilReconciled`, `TestRegionFileFromABackupIsRefused`, `TestRegionIsAddedDuringARotation`, `TestChainThatTheHostsRootsDoNotVerifyKeepsTheWorkingOne`,
`TestProbesOfADrainedRelayAreNoRefusals`, `TestDrainedMemberIsNoDepartureWithoutGossipOfItsDrain`, `TestRecordsKeepTheWatchTimeFromBeforeAResume`, `TestGenerateKeysDerivesTheTokenPublicKey`,
`TestWaitForTheHostIsNotReportedAsFirstFrameTime`, `TestTimeAfterTheEndOfAShowIsNeitherWatchedNorFrozen` and `TestRelayThatNoGatewayReachesGetsNoRedirect`.

## Passed without the commit

| Commit | Tests, by their names in that commit |
|---|---|
| 04dbf93 | TestKnownIssueSlowJoinBesideADeadRegion, TestKnownIssueResumeWhileAllFeedsTrail, TestKnownIssueUnansweredAttemptsInADeepOverload, TestKnownIssueRenditionsAlternateNearAQuota |
| 0b962aa | TestHostLearnsOfItsReplacementWithoutTheNotice, TestHostLeavesEachOriginThatDoesNotReceiveIt, TestHostAndStandbyShareARelayOnlyIfThereIsNoOther, TestSessionLifetimeDoesNotEndAHost, TestReplacedEncoderWaitsAtTheSameIngestServer, TestSilenceDetector |
| 0eb1849 | TestChainThatIsCutBetweenCertificatesIsRefusedAtAStart |
| 2f5fbd3 | TestStreamKeyKeepsItsHashWithoutTheKeyOfItsTag |
| 2fc2081 | TestFastIssuersEarlierTokenOfAnUnknownSubject |
| 38712a6 | TestFailedNodeExitsWhileItsLogIsBlocked |
| 3e66437 | TestCueOfAShowWithoutAHostSurvivesAChangeFromOrToVersion020, TestUnreachableRegionRefusesAContestedID, TestPostBesideAnUnfinishedPostGetsAFinalAnswer |
| 3f17874 | TestDelayInTransitDoesNotChangeWhichTokensAreCovered |
| 4326846 | TestSenderClockFollowsSteps |
| 45e96cc | TestOlderReleasesSecondRevocationBlocksNoLaterToken |
| 69b8eb4 | TestViewerWithTheLongestDelayFiresACueBeforeTheEnd |
| 7bf61fa | TestRemovalOfASigningKeyEndsItsOpenSessions, TestMistypedUnboundStreamKeyRevokesNoOtherToken, TestWrongSignatureIsRefusedAtOnceWithAJWKS |
| 806ab43 | TestEndIsRepeatedAfterTheRestartOfAllGateways, TestRestartAtANewAddressNeedsNoFailureDetection, TestRelocatedMemberOutlivesTheDeathOfItsOldProcess, TestDrainedMemberIsNoDepartureWithoutGossipOfItsDrain, TestMissingSeedsAreListedOnlyAsAMajority, TestDelayDoesNotExtendARecord, TestOriginWithAWrongClockStaysLive, TestNodeThatIsCutOffNamesTheRelaysThatGossipHasRemoved |
| 807bb48 | TestHostKeepsItsSessionWithALongRoundTrip |
| 9047a3d | TestEntryCrossesWhileAllPeersOfBothRegionsAreDown, TestRemovalOfALeakedKeyStopsAHostWhoseTokenHasExpired |
| ac8ea05 | TestKnownIssueSlowVideoAfterASuspension |
| b7a0963 | TestStandbyDoesNotAlternateWithAHostWhoseMediaCannotReachIt |
| c422c1d | TestFastClockWithholdsNoBacklog |
| d18cc3b | TestStoreIsNotReadyWithoutTheShowLog, TestStoreSyncsItsLogWhenItOpensIt, TestSideWithoutACurrentCopyRefusesARevokedToken |
| d4b63e3 | TestProbesOfADrainedRelayAreNoRefusals |
| d6f50f6 | TestSideThatDiesAfterABriefReturnGetsItsEnd, TestGatewayThatRestartsAfterABriefReturnEndsNoShow |
| e7bf244 | TestUnusedTokenOfAnIssuerThatIsADayAhead |
| e92dcc3 | TestRestartedGatewaysDoNotEndTheShowOfASideThatRuns, TestRestartedGatewaysDoNotRepeatTheEndOfACrashedRelaysShow |
| f5f945c | TestViewerThatAlwaysPollsLateDetectsSilence |

## Did not compile

| Commit | Tests, by their names in that commit |
|---|---|
| 0325eff | TestDelayedResponsesDoNotBackdateEntries, TestMemberThatMissedAnEntryCatchesUpBeforeItAdmits, TestLossOfTheStoresInterruptsNoAdmission, TestEntryReachesEveryRegionThatAPathConnects, TestNewRegionHasTheOtherRegionsEntriesBeforeItIsReady, TestSimulation |
| 2037251 | TestEntryLastsUntilARefusedTokenExpires, TestLongLivedTokensOfAnAudienceCauseFewVersions |
| 279b4ad | TestReconcileCompletesAPhaseThatMissedARegion, TestChainThatTheHostsRootsDoNotVerifyKeepsTheWorkingOne |
| 2a79741 | TestRTMPCarriesSurroundSoundAndManySlices, TestRTMPParsesOrSkipsEveryMessage, TestRTMPRefusesATrackOfAnotherCodec, TestTrackThatStartsLateIsInSync |
| 2b7a3c3 | TestPriorAgeOrdersSessions |
| 2e21dd2 | TestBusyRelaysAnswerOverTCPCausesNoChangeOfTransport, TestProbeOverTCPReportsALateUDPSocket |
| 3b5a134 | TestWaitForTheHostIsNotReportedAsFirstFrameTime, TestTimeAfterTheEndOfAShowIsNeitherWatchedNorFrozen |
| 3f17874 | TestNoFlippedBitChangesAnEntryOrLosesOneUnnoticed, TestLinesOfAnOlderReleaseOpenWholeAndGetChecksums, TestStoreReportsAWriteErrorAndStoresNothingAfterIt, TestReadinessWaitsForEveryStoreThatHasTheLog |
| 4326846 | TestDelayedReportsEvictNoSession, TestEvictionReachesEveryRelayInTimeAfterACounterFails, TestFrequentRejoinsEvictNoDeviceWithinTheLimit, TestSharedTokenIsSoonReducedToTwoSessions, TestRestartAfterALostNoticeGetsItsStatus, TestResumeOfASessionThatAnotherRelayEvictedGetsItsStatus, TestRestartsRepeatLittleMediaUnderASessionLimit, TestRecordsKeepTheWatchTimeFromBeforeAResume |
| 74b1d31 | TestPauseOfTheCallerDoesNotFailACall, TestUnansweredCallFailsAtItsTimeout |
| 807bb48 | TestHostReturnsFromAnOutageOnItsConnection, TestWaitingHostDoesNotDisconnectAStalledLeader, TestHostsKeepTheirOrderWithoutTheRecord |
| a94bd36 | TestMetricsCountLossAndRepair |
| af4b6d9 | TestReconnectionIsNotALaterHost, TestTokenThatWasReplacedWhileSilentWaits, TestReplacedTokenWaitsForOneMinuteAcrossReconnections, TestLeaderTakesTheShowBackFromAWaitingHost, TestStandbyYieldsToAHostThatNeverStopped, TestDelayedAnnouncementDoesNotReorderHosts, TestLargestRecordFitsADatagram, TestCopyFromAnEarlierVersionKeepsTheHostOrder, TestQueueOfASilentEncoderReplaysNothing, TestFullServerKeepsTwoConnectionsOfAFeed |
| b076e8d | TestPagesCoverALogThatGrowsDuringTheCopy |
| b3158a5 | TestPostponementHoldsOneShowAtEveryRelay, TestPostponedSubjectGetsARetryAfterAndNoMedia |
| b36fb40 | TestAgeIncludesTheTimeInCaches |
| bd20f4f | TestRootFileOfAnotherPhaseIsRefusedUntilReconciled, TestRegionFileFromABackupIsRefused, TestMissingRegionFileIsRefused, TestRegionIsAddedDuringARotation, TestEachPhaseRenewsAnExpiredCertificate, TestNodeKeepsItsKeysAfterARestoreOfTheDirectory, TestGenerateKeysDerivesTheTokenPublicKey |
| d3c4829 | TestAllViewsAgreeAfterRandomFaults, TestTransitFeedDoesNotEndItsRelaysShow, TestMachineThatIsCutOffReportsNoAbsence, TestGatewayThatReachesOnlyTheStoresReportsNoAbsence, TestIsolatedRelayStaysIsolatedDuringThePartition, TestAddedRegionLearnsOfALiveShow, TestRegionWithDeadPeersKeepsPlaying, TestOriginsSideOfAPartitionHasTheHighestSequence, TestDeadRegionsShowEnds, TestRegionThatDiesDuringAPartitionEndsItsShow, TestLiveHostExceedsAGenerationThatOnlyTheLogKnows, TestOtherRegionReportsForARegionWithoutGateways, TestGatewayReportsAShowThatEndedBeforeItsStart, TestRecordsSurviveNewAndRestartedRelays, TestCrashedHostsShowEndsAfterAMinute, TestSilentHostThatStaysConnectedDoesNotEndItsShow, TestEachSequenceHasOneTimestamp, TestPausedNodeDoesNotReviveAShow |
| d4b63e3 | TestRelayThatNoGatewayReachesGetsNoRedirect, TestRelayThatHasAnsweredIsReportedOnlyAfterADelay |
| e92dcc3 | TestEarlierReleaseComputesTheSameDigestOfAProvisionalEnd |
| f517299 | TestFirstRotationNeedsTheFileOfAnAddedRegion |
