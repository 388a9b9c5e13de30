//! Line charts as SVG.

use std::fmt::{self, Display, Formatter};

const WIDTH: f64 = 960.0;
const HEIGHT: f64 = 300.0;
const LEFT: f64 = 60.0;
const RIGHT: f64 = WIDTH - 20.0;
const TOP: f64 = 50.0;
const BOTTOM: f64 = HEIGHT - 40.0;
/// Distinct to colour-blind readers too.
const COLOURS: [&str; 5] = ["#0072b2", "#009e73", "#e69f00", "#cc79a7", "#d55e00"];

pub struct Chart {
    pub title: String,
    pub x_label: &'static str,
    pub x: Scale,
    pub y: Scale,
    /// An infinite value is drawn as a cross on the top edge.
    pub lines: Vec<(String, Vec<(f64, f64)>)>,
    /// Named stretches of the x axis.
    pub bands: Vec<(String, f64, f64)>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Scale {
    Linear,
    Logarithmic,
}

struct Axis {
    scale: Scale,
    ticks: Vec<f64>,
    pixels: (f64, f64),
}

impl Axis {
    fn new(scale: Scale, values: impl Iterator<Item = f64>, pixels: (f64, f64)) -> Axis {
        let usable = values.filter(|value| value.is_finite() && *value > 0.0);
        let (low, high) =
            usable.fold((f64::MAX, 1.0), |(low, high): (f64, f64), value| (low.min(value), high.max(value)));
        let round = || (-2..12).flat_map(|power| [1.0, 2.0, 5.0].map(|digit| digit * 10f64.powi(power)));
        let ticks = if scale == Scale::Linear {
            let step = round().find(|step| step * 12.0 >= high).unwrap_or(high);
            (0..=(high / step).ceil() as u32).map(|tick| f64::from(tick) * step).collect()
        } else {
            let first = round().take_while(|&tick| tick <= low.min(high / 2.0)).last().unwrap_or(0.01);
            let last = round().find(|&tick| tick >= high).unwrap_or(high);
            round().filter(|tick| (first..=last).contains(tick)).collect()
        };
        Axis { scale, ticks, pixels }
    }

    fn place(&self, value: f64) -> f64 {
        let stretch = |value: f64| if self.scale == Scale::Linear { value } else { value.ln() };
        let (first, last) = (stretch(self.ticks[0]), stretch(self.ticks[self.ticks.len() - 1]));
        let along = ((stretch(value) - first) / (last - first)).clamp(0.0, 1.0);
        (10.0 * (self.pixels.0 + along * (self.pixels.1 - self.pixels.0))).round() / 10.0
    }
}

pub fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}

impl Display for Chart {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let points = || self.lines.iter().flat_map(|(_, points)| points);
        let x = Axis::new(self.x, points().map(|point| point.0), (LEFT, RIGHT));
        let y = Axis::new(self.y, points().map(|point| point.1), (BOTTOM, TOP));
        let frame = format!(r#"viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="11""#);
        writeln!(f, r#"<svg xmlns="http://www.w3.org/2000/svg" {frame}>"#)?;
        writeln!(f, r#"<rect width="100%" height="100%" fill="white"/>"#)?;
        writeln!(
            f,
            r#"<text x="{LEFT}" y="16" font-size="14" font-weight="bold">{}</text>"#,
            escape(&self.title)
        )?;
        self.write_bands(f, &x)?;
        self.write_grid(f, &x, &y)?;
        self.write_lines(f, &x, &y)?;
        writeln!(f, "</svg>")
    }
}

impl Chart {
    fn write_bands(&self, f: &mut Formatter, x: &Axis) -> fmt::Result {
        for (name, from, until) in &self.bands {
            let (left, height, name) = (x.place(*from), BOTTOM - TOP, escape(name));
            let width = (x.place(*until) - left - 1.0).max(0.5);
            // A nested picture clips the name to its band.
            write!(
                f,
                r#"<svg x="{left}" y="{TOP}" width="{width}" height="{height}"><title>{name}</title>"#
            )?;
            write!(f, r##"<rect width="100%" height="100%" fill="#f0f2f5"/>"##)?;
            writeln!(f, r##"<text x="3" y="11" font-size="9" fill="#555">{name}</text></svg>"##)?;
        }
        Ok(())
    }

    fn write_grid(&self, f: &mut Formatter, x: &Axis, y: &Axis) -> fmt::Result {
        let label = |tick: f64| (tick * 100.0).round() / 100.0;
        for &tick in &y.ticks {
            let at = y.place(tick);
            write!(f, r##"<path d="M{LEFT} {at}H{RIGHT}" stroke="#0002"/>"##)?;
            writeln!(
                f,
                r#"<text x="{LEFT}" y="{at}" dx="-6" dy="4" text-anchor="end">{}</text>"#,
                label(tick)
            )?;
        }
        for &tick in &x.ticks {
            let at = x.place(tick);
            writeln!(
                f,
                r#"<text x="{at}" y="{BOTTOM}" dy="16" text-anchor="middle">{}</text>"#,
                label(tick)
            )?;
        }
        writeln!(f, r#"<text x="50%" y="{HEIGHT}" dy="-8" text-anchor="middle">{}</text>"#, self.x_label)
    }

    fn write_lines(&self, f: &mut Formatter, x: &Axis, y: &Axis) -> fmt::Result {
        let mut legend = LEFT;
        for ((name, points), colour) in self.lines.iter().zip(COLOURS.iter().cycle()) {
            writeln!(
                f,
                r#"<text x="{legend}" y="36" fill="{colour}" font-weight="bold">━ {}</text>"#,
                escape(name)
            )?;
            legend += 7.0 * name.len() as f64 + 30.0;
            let (mut path, mut pen) = (String::new(), 'M');
            for &(across, up) in points {
                if up.is_finite() {
                    path += &format!("{pen}{} {}", x.place(across), y.place(up));
                } else {
                    path += &format!("M{} {TOP}m-2 -6l4 4m0 -4l-4 4", x.place(across));
                }
                pen = if up.is_finite() { 'L' } else { 'M' };
            }
            writeln!(f, r#"<path d="{path}" fill="none" stroke="{colour}" stroke-width="1.5"/>"#)?;
        }
        Ok(())
    }
}
