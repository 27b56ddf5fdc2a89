# K17: a whole but older image is refused

**How it showed.** One standby node was away for 3 s, and the source and the other node were then lost. No command would
serve the survivor's image.

**Cause.** A promotion took only the committed cut.

**Fix.** The refusal offers [the older image](../decisions/way-back.md#the-old-image) with its lag, and `promote --image whole`
takes it.

**Test.** `test_copies.py::test_a_whole_older_image_is_offered_with_its_lag`;
`Promotion.OffersAWholeOlderImageWithItsTrueLag`.
