//! A plan as a picture, in SVG that stands alone. The live page shows the same one, and finds its parts by their
//! classes and `data-` attributes. Names need no escaping: the cluster file allows only plain ones.

mod layout;

use std::fmt::{Display, Formatter, Result};

use tidemark_base::SiteId;

use self::layout::{Point, lay_out};
use crate::Planned;

const RADIUS: f64 = 31.0;
const MARGIN: f64 = 52.0;
const LEGEND_HEIGHT: f64 = 86.0;
/// The room for up to [`SITES_IN_AREA`] sites. More get a larger page.
const AREA: Point = Point { x: 900.0, y: 470.0 };
const SITES_IN_AREA: f64 = 14.0;
const SITE_GAP: f64 = 150.0;

impl Planned {
    pub fn to_svg(&self) -> String {
        let area = AREA * (self.plan.placement.site_count() as f64 / SITES_IN_AREA).sqrt().max(1.0);
        let corner = Point { x: MARGIN, y: MARGIN };
        let points = lay_out(&self.plan.round_trips, area, SITE_GAP).into_iter().map(|point| point + corner).collect();
        Picture { planned: self, points, size: area + corner * 2.0 }.to_string()
    }
}

struct Picture<'a> {
    planned: &'a Planned,
    /// By rank.
    points: Vec<Point>,
    /// Without the legend.
    size: Point,
}

impl Display for Picture<'_> {
    fn fmt(&self, out: &mut Formatter<'_>) -> Result {
        let Planned { plan, explanation, .. } = self.planned;
        let (width, height) = (self.size.x, self.size.y + LEGEND_HEIGHT);
        writeln!(out, r#"<svg xmlns="http://www.w3.org/2000/svg" class="plan" viewBox="0 0 {width:.0} {height:.0}">"#)?;
        writeln!(out, "<style>\n{}</style>", include_str!("style.css"))?;
        writeln!(out, r#"<rect class="paper" width="100%" height="100%" rx="10"/>"#)?;
        for (kind, size) in [("tree", 12), ("shortcut", 8), ("backedge", 9)] {
            let place = r#"viewBox="0 0 10 10" refX="5" refY="5" orient="auto" markerUnits="userSpaceOnUse""#;
            let size = format!(r#"markerWidth="{size}" markerHeight="{size}""#);
            writeln!(out, r#"<marker id="{kind}-head" {place} {size}><path d="M0 0L10 5L0 10z"/></marker>"#)?;
        }
        for &(writer, holder) in &explanation.shortcuts {
            self.edge(out, "shortcut", writer, holder, "lazy, and direct")?;
        }
        for edge in &explanation.backedges {
            let remark = format!("eager; a write waits about {} ms", edge.wait.as_millis());
            self.edge(
                out,
                if edge.is_copy { "backedge" } else { "backedge group" },
                edge.writer,
                edge.holder,
                &remark,
            )?;
        }
        for site in plan.placement.sites() {
            if let Some(parent) = explanation.tree[self.planned.plan.placement.index(site)] {
                self.edge(out, "tree", parent, site, "lazy, down the tree")?;
            }
        }
        plan.placement.sites().try_for_each(|site| self.site(out, site))?;
        self.legend(out)?;
        writeln!(out, "</svg>")
    }
}

impl Picture<'_> {
    fn edge(&self, out: &mut Formatter<'_>, kind: &str, from: SiteId, to: SiteId, remark: &str) -> Result {
        let plan = &self.planned.plan;
        let (start, end) =
            (self.points[self.planned.plan.placement.index(from)], self.points[self.planned.plan.placement.index(to)]);
        let bend = self.bend(from, to, if kind == "tree" { 0.0 } else { 26.0 });
        let (start, end) = (start + (bend - start).unit() * RADIUS, end + (bend - end).unit() * (RADIUS + 8.0));
        let path = format!("M{:.0} {:.0}Q{:.0} {:.0} {:.0} {:.0}", start.x, start.y, bend.x, bend.y, end.x, end.y);
        let round_trip = plan.round_trip(from, to).as_millis();
        let (from, to) = (plan.placement.site_name(from), plan.placement.site_name(to));
        write!(out, r#"<path class="edge {kind}" data-from="{from}" data-to="{to}" d="{path}">"#)?;
        writeln!(out, "<title>{from} to {to}, {round_trip} ms there and back: {remark}</title></path>")
    }

    /// The control point of the curve that passes through the fewest other sites, and else bends by about `usual`.
    /// Bending to the right keeps an edge and its reverse apart.
    fn bend(&self, from: SiteId, to: SiteId, usual: f64) -> Point {
        let (start, end) =
            (self.points[self.planned.plan.placement.index(from)], self.points[self.planned.plan.placement.index(to)]);
        let along = (end - start).unit();
        let control = |offset: f64| (start + end) * 0.5 + Point { x: -along.y, y: along.x } * offset;
        let cost = |offset: f64| {
            let samples = (1..24).map(|step| f64::from(step) / 24.0);
            let curve =
                samples.map(|t| start * (1.0 - t).powi(2) + control(offset) * (2.0 * t * (1.0 - t)) + end * t * t);
            let trouble = |at: Point| {
                let others = self.points.iter().enumerate().filter(|it| {
                    ![self.planned.plan.placement.index(from), self.planned.plan.placement.index(to)].contains(&it.0)
                });
                let overlap: f64 = others.map(|(_, site)| (RADIUS + 14.0 - (*site - at).length()).max(0.0)).sum();
                let is_inside = (8.0..self.size.x - 8.0).contains(&at.x) && (8.0..self.size.y - 8.0).contains(&at.y);
                overlap + if is_inside { 0.0 } else { 100.0 }
            };
            curve.map(trouble).sum::<f64>() + (offset - usual).abs() / 20.0
        };
        let offsets = (-9..=9).map(|step| f64::from(step) * 26.0).filter(|&offset| usual == 0.0 || offset != 0.0);
        let best = offsets.map(|offset| (cost(offset), offset)).min_by(|one, other| one.0.total_cmp(&other.0));
        control(best.expect("there are offsets").1)
    }

    fn site(&self, out: &mut Formatter<'_>, site: SiteId) -> Result {
        let placement = &self.planned.plan.placement;
        let (name, Point { x, y }) = (placement.site_name(site), self.points[self.planned.plan.placement.index(site)]);
        writeln!(out, r#"<g class="site" data-site="{name}" transform="translate({x:.0} {y:.0})">"#)?;
        let squeeze = if name.len() > 6 { r#" textLength="54" lengthAdjust="spacingAndGlyphs""# } else { "" };
        write!(out, r#"<circle class="disc" r="{RADIUS}"/><text class="name" y="4"{squeeze}>{name}</text>"#)?;
        writeln!(out, r#"<text class="rank" y="-13">{}</text>"#, self.planned.plan.placement.index(site) + 1)?;
        let count = placement.nodes(site).len() as f64;
        for node in placement.nodes(site) {
            let x = (f64::from(node.member) - (count - 1.0) / 2.0) * (36.0 / count).min(11.0);
            let name = placement.node_name(node);
            write!(out, r#"<circle class="node" data-node="{name}" cx="{x:.1}" cy="16" r="3.2"/>"#)?;
        }
        writeln!(out, "</g>")
    }

    fn legend(&self, out: &mut Formatter<'_>) -> Result {
        let entries = [
            ("tree", 24, "Tree", "lazy: passed down after the commit"),
            ("shortcut", 284, "Shortcut", "lazy, but sent directly"),
            ("backedge", 480, "Backedge", "eager: the holder is asked before the commit"),
            ("backedge group", 796, "Group backedge", "only for shared rows"),
        ];
        writeln!(out, r#"<g class="legend" transform="translate(0 {:.0})">"#, self.size.y + 12.0)?;
        for (kind, x, name, meaning) in entries {
            write!(out, r#"<path class="edge {kind}" d="M{x} 18h28"/><text class="term" x="{}" y="14">"#, x + 44)?;
            writeln!(out, r#"{name}</text><text x="{}" y="30">{meaning}</text>"#, x + 44)?;
        }
        let note =
            "Distances follow round trips. Lazy edges point down the numbered order, backedges up. Dots are nodes.";
        writeln!(out, r#"<text x="24" y="58">{note}</text></g>"#)
    }
}
