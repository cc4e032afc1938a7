# Over RTMP, AAC in the Main profile disconnected the encoder

**Found by** a model that tested clients and ingest.

**Symptom.** The show ended after 1 s with "set the encoder to H.264 and AAC".

**Cause.** mediacommon parses only the configurations of LC and HE-AAC.

**Fix.** The other three profiles of ADTS have the same syntax, and are parsed as LC.

**Cost.** None.

**Test.** `TestEachAACProfileOfADTSIsAccepted`.
