//! Plays every script. With `UPDATE_GOLDENFILES=1`, rewrites their output instead of comparing it.

use std::fs;
use std::path::Path;

use quorate_sim::script::Script;

fn play(folder: &str) {
    let scripts = fs::read_dir(Path::new("tests/scripts").join(folder)).expect("the folder exists");
    for script in scripts {
        let path = script.expect("the folder can be read").path();
        println!("{}", path.display());
        goldenscript::run(&mut Script::default(), &path).expect("the script is valid");
    }
}

macro_rules! folders {
    ($($folder:ident),*) => {
        $(
            #[test]
            fn $folder() {
                play(stringify!($folder));
            }
        )*

        #[test]
        fn every_folder_is_played() {
            assert_eq!(fs::read_dir("tests/scripts").unwrap().count(), [$(stringify!($folder)),*].len());
        }
    };
}

folders!(basics, catch_up, damage, divergence, health, late, leases, placement, recovery, traps);
