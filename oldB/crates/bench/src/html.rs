//! A report as one self-contained page, with charts.

use plotters::coord::ranged1d::{AsRangedCoord, ValueFormatter};
use plotters::prelude::*;

use crate::Report;
use crate::report::{Figures, TARGET_P99_MS};

const SIZE: (u32, u32) = (900, 380);
const COLOURS: [RGBColor; 4] =
    [RGBColor(0, 114, 178), RGBColor(213, 94, 0), RGBColor(0, 158, 115), RGBColor(150, 150, 150)];
/// The foot of the logarithmic axes.
const LEAST_MS: f64 = 0.05;

type Series = (&'static str, Vec<(f64, f64)>);
/// A place on the horizontal axis, and what was measured there.
type Point<'a> = (f64, &'a Figures);

/// `shown` is charted over time. Latency is charted against throughput for each of `steps` or, if
/// there is only one, for each of its seconds.
pub fn html(summary: &str, shown: &Report, steps: &[Report]) -> anyhow::Result<String> {
    let seconds: Vec<Point> =
        shown.seconds.iter().map(|second| (second.start_s as f64, &second.figures)).collect();
    let mut by_load: Vec<&Figures> = match steps {
        [] | [_] => seconds.iter().map(|&(_, figures)| figures).collect(),
        _ => steps.iter().map(|step| &step.total).collect(),
    };
    by_load.sort_by(|a, b| a.offered_writes_per_s.total_cmp(&b.offered_writes_per_s));
    let by_load: Vec<Point> =
        by_load.into_iter().map(|figures| (figures.writes_per_s, figures)).collect();

    let throughput = [
        series("writes", &seconds, |figures| figures.writes_per_s),
        series("errors", &seconds, |figures| figures.errors as f64),
        series("reads", &seconds, |figures| figures.reads_per_s),
        series("writes offered", &seconds, |figures| figures.offered_writes_per_s),
    ];
    let most = highest(&throughput).max(1.0);
    let charts = [
        latency_chart("Latency against throughput", "writes/s", &by_load, steps.len() > 1)?,
        latency_chart("Latency over time", "seconds", &seconds, true)?,
        chart(
            "Throughput over time",
            ("seconds", "per second"),
            0.0..most * 1.2,
            &throughput,
            true,
        )?,
    ];
    let steps: Vec<String> = steps.iter().map(Report::brief).collect();
    Ok(format!(
        "<!doctype html>\n<meta charset=\"utf-8\">\n<title>flotilla bench</title>\n\
         <style>body {{ max-width: 900px; margin: 2em auto; font-family: sans-serif }}</style>\n\
         <h1>flotilla bench</h1>\n<pre>{}</pre>\n{}\n<pre>{}</pre>\n",
        summary.replace('&', "&amp;").replace('<', "&lt;"),
        charts.join("\n"),
        steps.join("\n"),
    ))
}

fn series(name: &'static str, points: &[Point], figure: fn(&Figures) -> f64) -> Series {
    (name, points.iter().map(|&(x, figures)| (x, figure(figures))).collect())
}

fn highest(all: &[Series]) -> f64 {
    all.iter().flat_map(|(_, points)| points).map(|point| point.1).fold(0.0, f64::max)
}

fn latency_chart(
    title: &str,
    x_name: &str,
    points: &[Point],
    joined: bool,
) -> anyhow::Result<String> {
    let mut all = [
        series("write p50", points, |figures| figures.write_p50_ms),
        series("write p99", points, |figures| figures.write_p99_ms),
        series("read p99", points, |figures| figures.read_p99_ms),
        series("target", points, |_| TARGET_P99_MS),
    ];
    // A latency of 0 means that there were no such requests.
    all.iter_mut().for_each(|(_, points)| points.retain(|point| point.1 > 0.0));
    chart(title, (x_name, "ms"), (LEAST_MS..highest(&all) * 2.0).log_scale(), &all, joined)
}

fn chart<Y>(
    title: &str,
    names: (&str, &str),
    y: Y,
    all: &[Series],
    joined: bool,
) -> anyhow::Result<String>
where
    Y: AsRangedCoord<Value = f64, CoordDescType: ValueFormatter<f64>>,
{
    let right = all.iter().flat_map(|(_, points)| points).map(|point| point.0).fold(1.0, f64::max);
    let mut svg = String::new();
    {
        let area = SVGBackend::with_string(&mut svg, SIZE).into_drawing_area();
        let mut chart = ChartBuilder::on(&area)
            .caption(title, ("sans-serif", 22))
            .margin(15)
            .x_label_area_size(40)
            .y_label_area_size(70)
            .build_cartesian_2d(0.0..right * 1.02, y)?;
        let number = |value: &f64| ((value * 100.0).round() / 100.0).to_string();
        let mut mesh = chart.configure_mesh();
        mesh.x_desc(names.0).y_desc(names.1).x_label_formatter(&number).y_label_formatter(&number);
        mesh.label_style(("sans-serif", 15)).light_line_style(TRANSPARENT).draw()?;
        for ((name, points), colour) in
            all.iter().zip(COLOURS).filter(|((_, points), _)| !points.is_empty())
        {
            let style = colour.stroke_width(2);
            if joined {
                chart.draw_series(LineSeries::new(points.iter().copied(), style))?;
            }
            chart
                .draw_series(points.iter().map(|&point| Circle::new(point, 2, colour.filled())))?
                .label(*name)
                .legend(move |(x, y)| PathElement::new([(x, y), (x + 18, y)], style));
        }
        let mut legend = chart.configure_series_labels();
        legend.position(SeriesLabelPosition::LowerRight).label_font(("sans-serif", 15));
        legend.background_style(WHITE.mix(0.8)).draw()?;
        area.present()?;
    }
    Ok(svg)
}
