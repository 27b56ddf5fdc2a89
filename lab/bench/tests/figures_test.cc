#include "bench/figures.h"

#include <gmock/gmock.h>

#include "bench/gauges.h"

namespace tidemark::bench {
namespace {

using testing::ContainsRegex;

TEST(Figures, TextGoesByEachKeysUnit) {
  const std::string text = to_text({{"lag", {{"p99_seconds", 0.0625}, {"max_seconds", nullptr}}},
                                    {"link_bytes_per_second", 30e6},
                                    {"busy_share", 0.5}});
  EXPECT_THAT(text, ContainsRegex("^lag +p99 62.500 ms, max unknown\n"));
  EXPECT_THAT(text, ContainsRegex("\nlink +30 MB/s\nbusy +50.00%\n$"));
}

TEST(Gauges, CountOnlyWhatCameBetweenTwoReadings) {
  const Reading from{.at = 1s, .link_bytes = 10, .cuts_marked = 5, .holds = {900, 0, 0}};
  const Reading to{
      .at = 3s, .link_bytes = 60, .cuts_marked = 15, .cuts_completed = 9, .holds = {900, 60, 40}};
  EXPECT_EQ(link_between(from, to, 100).at("busy_share"), 0.25);
  const Figures cuts = cuts_between(from, to);
  EXPECT_EQ(cuts.at("completed_share"), 0.9);
  EXPECT_EQ(cuts.at("hold_p50_at_most_seconds"), 2e-6);
  EXPECT_EQ(cuts.at("hold_p99_at_most_seconds"), 4e-6);
}

}  // namespace
}  // namespace tidemark::bench
