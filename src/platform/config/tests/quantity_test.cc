#include "config/quantity.h"

#include <gtest/gtest.h>

#include "config/address.h"

namespace tidemark::config {
namespace {

TEST(Quantity, ReadsWhatPeopleWrite) {
  EXPECT_EQ(parse_size("4096").value(), 4096);
  EXPECT_EQ(parse_size("1.5 GiB").value(), 1536 * kMiB);
  EXPECT_EQ(parse_size(" 64mib ").value(), 64 * kMiB);
  EXPECT_EQ(parse_size("2\u00a0TB").value(), 2'000'000'000'000);
  EXPECT_EQ(parse_size("9007199254740993").value(), 9'007'199'254'740'993);
  for (const char* rate : {"300 MB/s", "300MB/s", "300 MB / s", "300000000", "2.4 Gbit/s"}) {
    EXPECT_EQ(parse_rate(rate).value(), 300'000'000) << rate;
  }
  EXPECT_EQ(parse_rate("1Gbps").value(), 125'000'000);
  EXPECT_EQ(parse_duration("7d").value(), 168h);
  EXPECT_EQ(parse_duration("10 minutes").value(), 10min);
  EXPECT_EQ(parse_duration("35ms").value(), 35ms);
  EXPECT_EQ(parse_duration("-1.5 s").value(), -1500ms);
  EXPECT_EQ(parse_duration("0").value(), 0s);
}

TEST(Quantity, RefusesWhatIsAmbiguousOrTooLarge) {
  for (const char* size :
       {"", "GiB", ".", "1G", "1,5 GiB", "1 000", "1.2.3", "-1", "1e3", "0.1 KiB", "8192 PiB",
        "18446744073709551616", "999999999999999999999 PiB"}) {
    EXPECT_FALSE(parse_size(size)) << size;
  }
  for (const char* rate : {"300 Mb/s", "300 mb/s", "300 MBps", "300 MB", "300 M/s", "/s"}) {
    EXPECT_FALSE(parse_rate(rate)) << rate;
  }
  for (const char* time : {"25", "5m", "--1s", "0.5ns", "9999999 h"}) {
    EXPECT_FALSE(parse_duration(time)) << time;
  }
}

TEST(Quantity, RoundsIntoTheNextUnit) {
  EXPECT_EQ(format_size(0), "0 B");
  EXPECT_EQ(format_size(999'999), "1 MB");
  EXPECT_EQ(format_size(1'500'000'000), "1.5 GB");
  EXPECT_EQ(format_size(~0ULL), "18.4 EB");
  EXPECT_EQ(format_duration(82ms), "82 ms");
  EXPECT_EQ(format_duration(999'900us), "1 s");
  EXPECT_EQ(format_duration(59'990ms), "1 min");
  EXPECT_EQ(format_duration(-250s), "-4 min 10 s");
  EXPECT_EQ(format_duration(49h), "2 d 1 h");
}

TEST(Address, HasOneSpelling) {
  EXPECT_EQ(format_address(parse_address("[2001:DB8:0::1]:7400").value()), "[2001:db8::1]:7400");
  EXPECT_EQ(parse_address("MBX1.example.org:1").value().host, "mbx1.example.org");
  for (const char* text : {"", "host", ":1", "host:", "host:0", "host:65536", "::1:7400", "[::1]",
                           "https://host:1", "192.0.2.256:1", "192.0.2.010:1", "a b:1"}) {
    EXPECT_FALSE(parse_address(text)) << text;
  }
}

}  // namespace
}  // namespace tidemark::config
