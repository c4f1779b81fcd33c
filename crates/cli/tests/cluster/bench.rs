//! The load generator, against real nodes. Nothing here depends on how fast they are.

use crate::harness::Cluster;

/// Few rooms and eager trims, so that a short run has every kind of answer to check.
const WORKLOAD: &str = r#"
reads_per_write = 1
rooms = { count = 50, zipf = 1.0, keys = 2, followed = 5, followers_per_room = 2 }
writes = [
    { op = "append", weight = 10, size = { min = 24, max = 2000 } },
    { op = "overwrite", weight = 10, size = 32 },
    { op = "insert", size = 200 },
    { op = "trim", older_than = "300ms" },
]
reads = [{ op = "get" }, { op = "latest", count = 3 }]
"#;

#[tokio::test]
async fn bench_passes_right_answers_and_notices_a_write_that_is_gone() {
    let cluster = Cluster::start().await;
    let dir = tempfile::tempdir().unwrap();
    let [workload, sample, page] = ["workload.toml", "sample.json", "report.html"]
        .map(|name| dir.path().join(name).display().to_string());
    std::fs::write(&workload, WORKLOAD).unwrap();

    // The second run finds the data of the first.
    let bench = format!("bench --workload {workload} --rate 1000 --duration 1s --warmup 1s");
    cluster.run(&format!("{bench} --unary")).await.text();
    let metrics = cluster.http(0);
    let outputs = format!("--json --save-sample {sample} --report {page} --metrics {metrics}");
    let report = cluster.run(&format!("{bench} {outputs}")).await.json();
    assert_eq!((&report["errors"], &report["wrong_answers"]), (&0.into(), &0.into()));
    for count in ["/reads_found", "/read_back/intact", "/servers/cpu_us_per_write"] {
        assert!(report.pointer(count).unwrap().as_f64() > Some(0.0), "{count}");
    }
    assert!(std::fs::read_to_string(page).unwrap().contains("<svg"));

    let verify = format!("bench --verify {sample}");
    cluster.run(&verify).await.text();
    cluster.run("delete bench-0 cursor-0").await.text();
    let outcome = cluster.run(&verify).await;
    assert!(outcome.status == Some(1) && outcome.stderr.contains("are lost"), "{outcome:?}");
}
