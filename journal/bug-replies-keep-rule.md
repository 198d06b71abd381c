# Replies kept the rule of an ended reflection flood

Found by an independent tester (a model), after the fix in [bug-solicited-traffic-hides-flood.md](bug-solicited-traffic-hides-flood.md).
After a DNS flood of 600 pps had ended, its rule stayed and dropped 88% of the replies to the victim's 1,000 queries a second.

**Cause.** Solicited packets were removed from a rule's count only after it had paused or halved. Replies above the flood's rate
prevent both.

**Fix.** They are also removed if the requests explain all of the vector's replies, including the dropped ones. The count must
exceed the margin of that comparison and must have varied, because the replies may arrive on another link.

**Cost.** A flood within that margin loses its rule if the replies share its link.

**Second fix.** Replies that started as the flood ended, within a fifth of its rate, left the count constant and kept the rule. A count
above half of the requests' rate now needs no variation: beside the replies, a flood of that size would exceed the requests.

**Test.** `EndedReflectionTest`, and `RepliesOnOtherLinkTest` for the rules that must stay. The second fix has
`OwnRequestTest.RepliesThatReplaceAFloodAtItsRateDoNotKeepItsRule`.
