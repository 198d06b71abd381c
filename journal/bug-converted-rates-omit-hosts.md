# The upgrade from 0.3.0 gave busy links' hosts a ceiling of 20 pps

Found by an independent tester (a model). After the upgrade, a false alert limited constant traffic of 100 pps.

**Cause.** 0.3.0 stored a priority sample of 256 destinations. The conversion took it for exact, so omitted hosts
counted as silent.

**Fix.** Missing is not zero. A full slice has the resolution of its smallest count, which raises the default ceiling as
any sampling does.

**Cost.** Such ceilings start high and halve in 2 hours.

**Test.** `CeilingTest.ConvertedCeilingCoversAHostThatTheStoredSampleOmitted`.
