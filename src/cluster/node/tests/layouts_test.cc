#include "node/layouts.h"

#include <gtest/gtest.h>

#include "ship/layout.h"

namespace tidemark::node {
namespace {

// A replaced host that lives on greets the standby with the volumes that it had.
TEST(WithPast, AnOldDiskDoesNotShrinkAVolumeOfTheImage) {
  ship::proto::Layout old;
  old.add_volumes()->set_name("log");
  old.mutable_volumes(0)->add_sizes()->set_bytes(64 * kKiB);
  ship::proto::Layout known = old;
  ship::proto::Volume::Size& grown = *known.mutable_volumes(0)->add_sizes();
  grown.set_from(1000);
  grown.set_bytes(68 * kKiB);
  EXPECT_TRUE(ship::same(with_past(old, known, 1000), known));
  EXPECT_EQ(ship::size_of(with_past(old, known, 999).volumes(0)), 64 * kKiB);
}

}  // namespace
}  // namespace tidemark::node
