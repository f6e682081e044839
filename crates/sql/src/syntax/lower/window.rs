//! Lowers what follows `OVER` and `WINDOW`.

use pg_query::Node;
use pg_query::protobuf as pg;

use super::names::given;
use super::{Lowering, each, refuse};
use crate::error::Checked;
use crate::syntax::tree::{Frame, FrameBound, FrameUnit, Over, Window};

/// The bits of `frame_options`. The bit for an end is the one for the start, shifted left by one.
const HAS_FRAME: i32 = 0x1;
const ROWS: i32 = 0x4;
const GROUPS: i32 = 0x8;
const UNBOUNDED_PRECEDING: i32 = 0x20;
const UNBOUNDED_FOLLOWING: i32 = 0x80;
const OFFSET_PRECEDING: i32 = 0x800;
const OFFSET_FOLLOWING: i32 = 0x2000;
const EXCLUSIONS: i32 = 0x38000;

impl Lowering<'_> {
    pub fn over(self, written: &pg::WindowDef) -> Checked<Over> {
        given(&written.name)
            .map_or_else(|| self.window(written).map(Box::new).map(Over::Window), |name| Ok(Over::Named(name)))
    }

    pub fn named_windows(self, written: &[Node]) -> Checked<Vec<(String, Window)>> {
        each!(written, WindowDef)
            .map(|named| named.and_then(|named| Ok((named.name.clone(), self.window(named)?))))
            .collect()
    }

    fn window(self, written: &pg::WindowDef) -> Checked<Window> {
        #[rustfmt::skip]
        let pg::WindowDef {
            refname, partition_clause, order_clause, frame_options, start_offset, end_offset, name: _, location: _,
        } = written;
        refuse(&[(frame_options & EXCLUSIONS != 0, "EXCLUDE in a window frame")], "Combine two frames.")?;
        let bound = |options: i32, offset| -> Checked<_> {
            Ok(match options {
                _ if options & UNBOUNDED_PRECEDING != 0 => FrameBound::UnboundedPreceding,
                _ if options & UNBOUNDED_FOLLOWING != 0 => FrameBound::UnboundedFollowing,
                _ if options & OFFSET_PRECEDING != 0 => FrameBound::Preceding(*self.operand(offset)?),
                _ if options & OFFSET_FOLLOWING != 0 => FrameBound::Following(*self.operand(offset)?),
                _ => FrameBound::CurrentRow,
            })
        };
        let unit = match frame_options & (ROWS | GROUPS) {
            ROWS => FrameUnit::Rows,
            GROUPS => FrameUnit::Groups,
            _ => FrameUnit::Range,
        };
        let frame =
            Frame { unit, start: bound(*frame_options, start_offset)?, end: bound(frame_options >> 1, end_offset)? };
        Ok(Window {
            base: given(refname),
            partition_by: self.list(partition_clause)?,
            order_by: self.order(order_clause)?,
            frame: (frame_options & HAS_FRAME != 0).then_some(frame),
        })
    }
}
